//! Small writes' latency by percentile, with a line for each run and a colour for each subject.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::prelude::*;

use super::{Outcome, WORST_HOST};
use crate::scenario::GOAL_US;

/// Distinct to colour-blind eyes too.
const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(110, 110, 110),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];
const MAX_NINES: f64 = 4.0;
const FONT: (&str, u32) = ("sans-serif", 16);

impl Outcome {
    pub(crate) fn plot(&self, path: &Path) -> Result<()> {
        let curves = |subject: &str| -> Vec<Vec<(f64, f64)>> {
            let runs = self.runs.iter().filter(|run| run.subject == subject);
            let summaries = runs.filter_map(|run| run.latency_us.get(WORST_HOST));
            let shown = |point: &(f64, f64)| point.0 <= MAX_NINES;
            summaries.map(|it| it.curve.iter().copied().filter(shown).collect()).collect()
        };
        let points = self.subjects.iter().flat_map(|it| curves(&it.subject)).flatten();
        let highest_us = points.map(|(_, us)| us).fold(5.0 * GOAL_US, f64::max);
        let conditions = &self.runs.first().context("nothing to plot")?.conditions.0;
        let condition =
            |name| conditions.get(name).map_or(String::new(), |it| it.to_string().replace('"', ""));
        let title = format!(
            "Small writes on the worst host: {} {}, {} writes/s a host",
            condition("workload"),
            condition("front_end"),
            condition("rate")
        );

        let canvas = SVGBackend::new(path, (760, 440)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&canvas)
            .caption(title, (FONT.0, 20))
            .margin(20)
            .margin_right(36)
            .x_label_area_size(30)
            .y_label_area_size(80)
            .build_cartesian_2d(0.0..MAX_NINES, (10.0..highest_us * 1.2).log_scale())?;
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

        for (spread, colour) in self.subjects.iter().zip(COLOURS.into_iter().cycle()) {
            for (run, curve) in curves(&spread.subject).into_iter().enumerate() {
                let line = chart.draw_series(LineSeries::new(curve, colour.stroke_width(2)))?;
                if run == 0 {
                    let key = move |(x, y)| {
                        PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(3))
                    };
                    line.label(&spread.subject).legend(key);
                }
            }
        }
        let goal = EmptyElement::at((2.0, GOAL_US))
            + Cross::new((0, 0), 5, BLACK.stroke_width(2))
            + Text::new("goal", (9, -6), FONT);
        chart.draw_series([goal])?;
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::LowerRight)
            .label_font(FONT)
            .background_style(WHITE)
            .draw()?;
        canvas.present().with_context(|| format!("can't write {}", path.display()))
    }
}
