//! Results as text.

use std::fmt::{self, Display, Formatter};

use serde_json::Value;
use tandem_admin::units::format_size;

use super::{Outcome, Report};

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.runs.iter().try_for_each(|run| writeln!(f, "{run}"))?;
        let ratio = format!("{} ÷", self.subjects.first().map_or("", |first| &first.subject));
        row(f, &words(self.headline), ["lowest", "median", "highest", &ratio])?;
        for it in &self.subjects {
            let cells = [it.lowest, it.median, it.highest, it.first_over_this];
            row(f, &format!("  {}", it.subject), cells.map(number))?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "== {} ==", self.subject)?;
        let conditions =
            self.conditions.0.iter().filter(|(_, value)| **value != Value::Array(vec![]));
        let conditions: Vec<_> =
            conditions.map(|(name, it)| format!("{} {}", words(name), cell(name, it))).collect();
        conditions.chunks(6).try_for_each(|line| writeln!(f, "{}", line.join(", ")))?;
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
    name.strip_suffix("_us").map_or(name.clone(), |it| format!("{it} (µs)")).replace('_', " ")
}

fn cell(name: &str, value: &Value) -> String {
    match value {
        Value::Null => number(f64::NAN),
        Value::String(text) => text.clone(),
        Value::Number(it) if name.ends_with("_bytes") => format_size(it.as_u64().unwrap_or(0)),
        Value::Number(it) => number(it.as_f64().unwrap_or(f64::NAN)),
        other => other.to_string(),
    }
}

/// About three significant figures.
fn number(value: f64) -> String {
    let places = match value.abs() {
        size if !size.is_finite() => return "-".into(),
        size if size >= 100.0 || size.fract() == 0.0 => 0,
        size if size >= 10.0 => 1,
        size if size >= 1.0 => 2,
        _ => 3,
    };
    format!("{value:.places$}")
}
