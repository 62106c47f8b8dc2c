//! A storm's course, in panels over one time axis.

use std::path::Path;

use plotters::coord::Shift;
use plotters::prelude::*;
use tandem_plot::{FONT, TITLE_FONT};

use super::report::Sample;
use super::{Report, Storm};

type Line = (&'static str, fn(&Sample) -> f64);

const PERCENTS: &[Line] = &[
    ("fullest host's flash, %", |it| it.most_full_percent),
    ("mean host's flash, %", |it| it.mean_full_percent),
    ("array busy, %", |it| it.array_busy_percent),
];
const WRITES: &[Line] = &[("guest writes a second, a host", |it| it.writes_per_host_second)];
const EXPOSED: &[Line] = &[("GB with one copy", |it| it.underprotected_gb)];

impl Report {
    pub(super) fn plot(&self, path: &Path) -> anyhow::Result<()> {
        tandem_plot::save(path, 500, |page| self.draw_on(page))
    }

    fn draw_on(&self, page: &DrawingArea<SVGBackend<'_>, Shift>) -> anyhow::Result<()> {
        let panels = match self.storm {
            Storm::Reprotection | Storm::Rack | Storm::Benchmark | Storm::Maintenance => {
                [EXPOSED, &PERCENTS[..2]]
            }
            _ => [PERCENTS, WRITES],
        };
        let areas = page.titled(&self.title(), TITLE_FONT)?.split_evenly((panels.len(), 1));
        for (area, lines) in areas.iter().zip(panels) {
            let top = lines.iter().map(|(_, value)| self.highest(value)).fold(1.0, f64::max);
            let corner = match lines {
                [_] => SeriesLabelPosition::UpperRight,
                _ => SeriesLabelPosition::LowerMiddle,
            };
            let mut chart = ChartBuilder::on(area)
                .margin(10)
                .x_label_area_size(40)
                .y_label_area_size(60)
                .build_cartesian_2d(
                    0.0..self.highest(|it| it.full_size_seconds),
                    0.0..top * 1.05,
                )?;
            chart
                .configure_mesh()
                .label_style(FONT)
                .max_light_lines(0)
                .y_labels(6)
                .x_label_formatter(&|seconds| format!("{seconds:.0}"))
                .y_label_formatter(&|value| format!("{value:.0}"))
                .x_desc("seconds at full size")
                .draw()?;
            let curves = lines.iter().map(|(name, value)| {
                (*name, self.samples.iter().map(|it| (it.full_size_seconds, value(it))).collect())
            });
            tandem_plot::lines(&mut chart, curves)?;
            tandem_plot::legend(&mut chart, corner)?;
        }
        Ok(())
    }
}
