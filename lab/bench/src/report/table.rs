//! Results as text.

use std::fmt::{self, Display, Formatter};

use serde_json::Value;
use tandem_admin::units::format_size;

use super::comparison::Spread;
use super::{FLASH_PATH, Outcome, Report};

const LABEL_WIDTH: usize = 36;
const SUBJECT_WIDTH: usize = 20;

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.details {
            self.runs.iter().try_for_each(|run| writeln!(f, "{run}"))?;
        } else if let Some(first) = self.runs.first() {
            first.fmt_conditions(f)?;
            writeln!(f)?;
        }
        let subjects = &self.subjects.0;
        let runs = self.runs.len() / subjects.len().max(1);
        let mut row = |label: &str, cells: Vec<String>| {
            write!(f, "{label:<LABEL_WIDTH$}")?;
            cells.iter().try_for_each(|cell| write!(f, " {cell:>SUBJECT_WIDTH$}"))?;
            writeln!(f)
        };
        let title =
            if runs > 1 { format!("median (worst) of {runs} runs") } else { "one run".into() };
        row(&title, subjects.keys().cloned().collect())?;
        let flash_path = |subject: &String| {
            let run = self.runs.iter().find(|run| run.subject == *subject)?;
            Some(cell(FLASH_PATH, run.conditions.0.get(FLASH_PATH)?))
        };
        let paths = subjects.keys().map(|subject| flash_path(subject).unwrap_or_default());
        row(&words(FLASH_PATH), paths.collect())?;
        for (name, spreads) in self.subjects.rows() {
            let cells = |text: &dyn Fn(Spread) -> Option<String>| -> Vec<String> {
                spreads.iter().map(|spread| spread.and_then(text).unwrap_or_default()).collect()
            };
            let value = |value: f64| cell(name, &value.into());
            let spread = |it: Spread| match runs {
                1 => Some(value(it.median)),
                _ => Some(format!("{} ({})", value(it.median), value(it.worst))),
            };
            row(&words(name), cells(&spread))?;
            if spreads.iter().flatten().any(|it| it.over_floor.is_some()) {
                row("  ÷ floor", cells(&|it| it.over_floor.map(number)))?;
            }
            if let [Some(first), _, ..] = spreads[..]
                && name == self.headline
                && let Some(subject) = subjects.keys().next()
            {
                row(
                    &format!("  ÷ {subject}"),
                    cells(&|it| Some(number(it.median / first.median))),
                )?;
            }
        }
        Ok(())
    }
}

impl Report {
    /// The subject and its headline.
    pub fn one_line(&self) -> String {
        let value = number(self.figures.get(self.headline).unwrap_or(f64::NAN));
        format!("{}, {} {value}", self.subject, words(self.headline))
    }

    fn fmt_conditions(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "== {} ==", self.subject)?;
        let conditions =
            self.conditions.0.iter().filter(|(_, value)| **value != Value::Array(vec![]));
        let conditions: Vec<_> =
            conditions.map(|(name, it)| format!("{} {}", words(name), cell(name, it))).collect();
        conditions.chunks(7).try_for_each(|line| writeln!(f, "{}", line.join(", ")))
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.fmt_conditions(f)?;
        writeln!(f)?;
        row(f, "latency, µs (small writes first)", ["count", "p50", "p99", "p99.9", "max"])?;
        for (name, it) in &self.latency_us {
            let cells = [Some(it.count as f64), it.p50, it.p99, it.p99_9, it.max];
            row(f, &format!("  {}", words(name)), cells.map(|it| number(it.unwrap_or(f64::NAN))))?;
        }
        writeln!(f)?;
        self.figures
            .0
            .iter()
            .try_for_each(|(name, value)| row(f, &words(name), [cell(name, value)]))
    }
}

fn row<const N: usize>(
    f: &mut Formatter<'_>,
    label: &str,
    cells: [impl Display; N],
) -> fmt::Result {
    write!(f, "{label:<42}")?;
    cells.iter().try_for_each(|cell| write!(f, " {cell:>10}"))?;
    writeln!(f)
}

fn words(name: &str) -> String {
    let name = name.strip_suffix("_bytes").unwrap_or(name).replace("p99_9", "p99.9");
    let name = name.replace("worst_host_p", "small_write_p");
    name.strip_suffix("_us").map_or(name.clone(), |it| format!("{it} (µs)")).replace('_', " ")
}

fn cell(name: &str, value: &Value) -> String {
    match value {
        Value::Null => number(f64::NAN),
        Value::String(text) => text.clone(),
        Value::Number(it) if name.ends_with("_bytes") => {
            format_size(it.as_f64().unwrap_or(0.0) as u64)
        }
        Value::Number(it) => number(it.as_f64().unwrap_or(f64::NAN)),
        other => other.to_string(),
    }
}

/// About three significant figures.
pub fn number(value: f64) -> String {
    let places = match value.abs() {
        size if !size.is_finite() => return "-".into(),
        size if size >= 100.0 || size.fract() == 0.0 => 0,
        size if size >= 10.0 => 1,
        size if size >= 1.0 => 2,
        _ => 3,
    };
    format!("{value:.places$}")
}
