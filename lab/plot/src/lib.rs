//! What the benchmark's and the simulator's plots share: the page, the colours, lines and legends.
//! Each chooses its own axes.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

/// For labels and legends.
pub const FONT: (&str, u32) = ("sans-serif", 16);
/// For a plot's title.
pub const TITLE_FONT: (&str, u32) = (FONT.0, 20);

const WIDTH_PIXELS: u32 = 760;
/// Distinct to colour-blind eyes too.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(110, 110, 110),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
];

/// Has `draw` fill a white page, and saves that as an SVG file.
pub fn save(
    path: &Path,
    height_pixels: u32,
    draw: impl FnOnce(&DrawingArea<SVGBackend<'_>, Shift>) -> Result<()>,
) -> Result<()> {
    let page = SVGBackend::new(path, (WIDTH_PIXELS, height_pixels)).into_drawing_area();
    page.fill(&WHITE)?;
    draw(&page)?;
    page.present().with_context(|| format!("can't write {}", path.display()))
}

/// Draws named lines. Lines of one name share a
/// colour and an entry in the legend.
pub fn lines<'a, Axes: CoordTranslate<From = (f64, f64)>>(
    chart: &mut ChartContext<'_, SVGBackend<'_>, Axes>,
    lines: impl IntoIterator<Item = (&'a str, Vec<(f64, f64)>)>,
) -> Result<()> {
    let mut names = Vec::new();
    for (name, points) in lines {
        let earlier = names.iter().position(|it| *it == name);
        let colour = COLOURS[earlier.unwrap_or(names.len()) % COLOURS.len()];
        let line = chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
        if earlier.is_none() {
            names.push(name);
            let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(3));
            line.label(name).legend(key);
        }
    }
    Ok(())
}

/// Lists the names of the chart's [`lines`], over whatever has been drawn.
pub fn legend<'a, 'b: 'a, Axes: CoordTranslate>(
    chart: &mut ChartContext<'a, SVGBackend<'b>, Axes>,
    position: SeriesLabelPosition,
) -> Result<()> {
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(position).label_font(FONT).background_style(WHITE.mix(0.8)).draw()?)
}
