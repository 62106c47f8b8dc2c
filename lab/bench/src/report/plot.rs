//! Small writes' latency by percentile, with a line for each run and a colour for each subject.

use std::path::Path;
use std::str::FromStr;
use std::{fmt, fs};

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;
use tandem_plot::{FONT, TITLE_FONT};

use super::summary::{POINTS_PER_NINE, nines};
use super::{Outcome, Report, WORST_HOST};

/// The goal for the main number.
const GOAL_US: f64 = 200.0;
const MAX_NINES: usize = 4;

/// All that a plot shows. As text it is the title, and then a line for each run: the subject, and
/// its latencies in microseconds, separated by commas.
#[derive(Debug, PartialEq)]
struct Plot {
    title: String,
    runs: Vec<(String, Vec<u64>)>,
}

impl Outcome {
    /// Draws the plot at `path`, and keeps its figures beside it.
    pub(crate) fn plot(&self, path: &Path) -> Result<()> {
        let conditions = &self.runs.first().context("nothing to plot")?.conditions.0;
        let condition =
            |name| conditions.get(name).map_or(String::new(), |it| it.to_string().replace('"', ""));
        let title = format!(
            "Small writes on the worst host: {} {}, {} writes/s a host",
            condition("workload"),
            condition("front_end"),
            condition("rate")
        );
        let curve = |run: &Report| {
            let points = run.latency_us.get(WORST_HOST)?.curve.iter();
            let points = points.take(MAX_NINES * POINTS_PER_NINE).map(|us| us.round() as u64);
            Some((run.subject.clone(), points.collect()))
        };
        let plot = Plot { title, runs: self.runs.iter().filter_map(curve).collect() };
        let figures = path.with_extension("csv");
        fs::write(&figures, plot.to_string())
            .with_context(|| format!("can't write {}", figures.display()))?;
        plot.draw(path)
    }
}

/// Draws a plot again from the figures that `--plot` left beside it.
pub fn redraw(figures: &Path) -> Result<()> {
    let read = || fs::read_to_string(figures)?.parse::<Plot>();
    let plot = read().with_context(|| format!("can't read a plot from {}", figures.display()))?;
    plot.draw(&figures.with_extension("svg"))
}

impl fmt::Display for Plot {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}", self.title)?;
        self.runs.iter().try_for_each(|(subject, curve)| {
            write!(out, "{subject}")?;
            curve.iter().try_for_each(|us| write!(out, ",{us}"))?;
            writeln!(out)
        })
    }
}

impl FromStr for Plot {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (title, runs) = text.split_once('\n').context("it has no title")?;
        let run = |line: &str| {
            let mut fields = line.split(',');
            let subject = fields.next().unwrap_or_default().to_owned();
            Ok((subject, fields.map(str::parse).collect::<Result<_, _>>()?))
        };
        Ok(Self { title: title.to_owned(), runs: runs.lines().map(run).collect::<Result<_>>()? })
    }
}

impl Plot {
    fn draw(&self, path: &Path) -> Result<()> {
        tandem_plot::save(path, 440, |page| self.draw_on(page))
    }

    fn draw_on(&self, page: &DrawingArea<SVGBackend<'_>, Shift>) -> Result<()> {
        let points = self.runs.iter().flat_map(|(_, curve)| curve);
        let highest_us = points.map(|us| *us as f64).fold(5.0 * GOAL_US, f64::max);
        let mut chart = ChartBuilder::on(page)
            .caption(&self.title, TITLE_FONT)
            .margin(20)
            .margin_right(36)
            .x_label_area_size(30)
            .y_label_area_size(80)
            .build_cartesian_2d(0.0..MAX_NINES as f64, (10.0..highest_us * 1.2).log_scale())?;
        chart
            .configure_mesh()
            .label_style(FONT)
            .light_line_style(BLACK.mix(0.04))
            .x_labels(5)
            .x_label_formatter(&|nines| {
                format!(
                    "p{:.*}",
                    (*nines as usize).saturating_sub(2),
                    100.0 - 10f64.powf(2.0 - nines)
                )
            })
            .y_label_formatter(&|us| {
                if *us < 1e3 { format!("{us:.0} µs") } else { format!("{:.0} ms", us / 1e3) }
            })
            .draw()?;

        let curves = self.runs.iter().map(|(subject, curve)| {
            let points = curve.iter().enumerate().map(|(point, us)| (nines(point), *us as f64));
            (subject.as_str(), points.collect())
        });
        tandem_plot::lines(&mut chart, curves)?;
        let goal = EmptyElement::at((2.0, GOAL_US))
            + Cross::new((0, 0), 5, BLACK.stroke_width(2))
            + Text::new("goal", (9, -6), FONT);
        chart.draw_series([goal])?;
        tandem_plot::legend(&mut chart, SeriesLabelPosition::LowerRight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plot_is_read_back_as_it_was_written() {
        let runs = vec![("tandem".into(), vec![90, 120, 300]), ("floor".into(), vec![])];
        let plot = Plot { title: "peak, nbd".into(), runs };
        assert_eq!(plot.to_string().parse::<Plot>().unwrap(), plot);
    }
}
