//! One table of the screen. It shows a column whole or not at all, since `25m` is not `25ms`.

use ratatui::Frame;
use ratatui::layout::{Constraint, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::widgets::{Block, Borders, Row, Table};

const SPACING: usize = 2;

/// A row's colour and its cells.
pub type Entry = (Color, Vec<String>);

/// How far a table is scrolled. Its first column, the name, always stays.
#[derive(Default)]
pub struct Pane {
    first_row: usize,
    skipped_columns: usize,
}

impl Pane {
    /// The next drawing keeps this within the table.
    pub fn scroll(&mut self, rows: isize, columns: isize) {
        self.first_row = self.first_row.saturating_add_signed(rows);
        self.skipped_columns = self.skipped_columns.saturating_add_signed(columns);
    }

    pub fn rewind(&mut self) {
        self.first_row = 0;
    }

    pub fn draw(
        &mut self,
        frame: &mut Frame<'_>,
        area: Rect,
        (title, style): (&str, Style),
        headings: &[&str],
        mut rows: Vec<Entry>,
    ) {
        let (count, height) = (rows.len(), usize::from(area.height.saturating_sub(2)));
        self.first_row = self.first_row.min(count.saturating_sub(height.max(1)));
        self.skipped_columns = self.skipped_columns.min(headings.len() - 2);
        rows.iter_mut().for_each(|(_, cells)| shorten(&mut cells[0], usize::from(area.width) / 3));

        let width_of = |column: usize| {
            let widest = rows.iter().map(|(_, cells)| cells[column].chars().count()).max();
            widest.unwrap_or(0).max(headings[column].len())
        };
        let wanted = [0].into_iter().chain(1 + self.skipped_columns..headings.len());
        let mut used = 0;
        let fitting = wanted.map(|column| (column, width_of(column))).take_while(|(_, width)| {
            used += width + SPACING;
            used - SPACING <= area.width.into()
        });
        let (columns, widths): (Vec<_>, Vec<_>) = fitting.unzip();

        let more = if columns.len() < headings.len() { ", ←→ for more columns" } else { "" };
        let block = Block::new().borders(Borders::TOP).border_style(style);
        let visible = rows.iter().skip(self.first_row).take(height);
        let visible = visible
            .map(|(color, cells)| Row::new(columns.iter().map(|it| &*cells[*it])).fg(*color));
        let table = Table::new(visible, widths.iter().map(|it| Constraint::Length(*it as u16)))
            .column_spacing(SPACING as u16)
            .header(Row::new(columns.iter().map(|it| headings[*it])).bold())
            .block(block.title(whole_words(&format!("{title}: {count}{more} "), area.width)));
        frame.render_widget(table, area);
    }
}

/// Leaves out the middle of a long name, because names tend to differ at their ends.
fn shorten(name: &mut String, width: usize) {
    let chars: Vec<_> = name.chars().collect();
    if chars.len() > width {
        let (head, tail) = (width.saturating_sub(1) / 2, width / 2);
        *name = chars[..head].iter().chain(&['…']).chain(&chars[chars.len() - tail..]).collect();
    }
}

/// As much of a line as fits, cut between words.
pub fn whole_words(line: &str, width: u16) -> String {
    if line.chars().count() <= width.into() {
        return line.into();
    }
    let head: String = line.chars().take(width.into()).collect();
    head.rsplit_once(' ').map_or(String::new(), |(whole, _)| format!("{whole}…"))
}
