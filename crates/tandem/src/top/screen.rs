//! Drawing a sample, and what the keys do.

use std::cmp::Reverse;

use ratatui::Frame;
use ratatui::crossterm::event::KeyCode;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, Borders, Row, Table};
use tandem_admin::view::{ClusterView, DiskView, State};
use tandem_protocol::DiskState;

use super::sample::{Activity, Sample};
use crate::tables::{self, known, size};

const MAX_NOTES: usize = 4;
const PAGE_ROWS: isize = 20;
const ORDERS: [Order; 4] = [Order::Writes, Order::Latency, Order::Dirty, Order::Name];

#[derive(Clone, Copy, Debug)]
enum Order {
    Writes,
    Latency,
    Dirty,
    Name,
}

impl Order {
    /// Sorts the rows that need attention first, and then the largest.
    fn key(
        self,
        color: Color,
        writes: Option<Activity>,
        dirty_bytes: Option<u64>,
    ) -> impl Ord + use<> {
        let figure = match self {
            Self::Writes => writes.map(|it| it.per_second),
            Self::Latency => writes.and_then(|it| it.p99_micros),
            Self::Dirty => dirty_bytes,
            Self::Name => None,
        };
        (color != Color::Red, color != Color::Yellow, Reverse(figure))
    }
}

#[derive(Default)]
pub struct Screen {
    sample: Sample,
    order: usize,
    hosts_in_focus: bool,
    first_host: usize,
    first_disk: usize,
}

/// A row's colour and its cells.
type Entry = (Color, Vec<String>);

impl Screen {
    pub fn update(&mut self, sample: Sample) {
        self.sample = sample;
    }

    pub fn press(&mut self, key: KeyCode) {
        match key {
            KeyCode::Char('s') => self.order = (self.order + 1) % ORDERS.len(),
            KeyCode::Tab => self.hosts_in_focus = !self.hosts_in_focus,
            KeyCode::Down | KeyCode::Char('j') => self.scroll(1),
            KeyCode::Up | KeyCode::Char('k') => self.scroll(-1),
            KeyCode::PageDown => self.scroll(PAGE_ROWS),
            KeyCode::PageUp => self.scroll(-PAGE_ROWS),
            _ => {}
        }
    }

    fn scroll(&mut self, rows: isize) {
        let (first, count) = match self.hosts_in_focus {
            true => (&mut self.first_host, self.sample.view.hosts.len()),
            false => (&mut self.first_disk, self.sample.view.disks.len()),
        };
        *first = first.saturating_add_signed(rows).min(count.saturating_sub(1));
    }

    pub fn draw(&self, frame: &mut Frame<'_>) {
        let notes: Text<'_> =
            tables::notes(&self.sample.view).into_iter().take(MAX_NOTES).collect();
        let host_lines = (self.sample.view.hosts.len() + 3).min(frame.area().height as usize / 2);
        let [title, hosts, disks, problems, keys] = frame.area().layout(&Layout::vertical([
            Constraint::Length(2),
            Constraint::Length(host_lines as u16),
            Constraint::Fill(1),
            Constraint::Length(notes.height() as u16),
            Constraint::Length(1),
        ]));
        frame.render_widget(self.summary(), title);

        let headings = [
            &tables::HOST_HEADINGS[..2],
            &["WRITES/S", "P99", "READS/S", "P99", "REPAIR/S"],
            &tables::HOST_HEADINGS[3..],
        ];
        let pane = Pane { title: "Hosts", in_focus: self.hosts_in_focus, first: self.first_host };
        pane.draw(frame, hosts, &headings.concat(), self.hosts());
        let headings =
            [&tables::DISK_HEADINGS[..3], &["WRITES/S", "P99"], &tables::DISK_HEADINGS[4..]];
        let pane = Pane { title: "Disks", in_focus: !self.hosts_in_focus, first: self.first_disk };
        pane.draw(frame, disks, &headings.concat(), self.disks());

        frame.render_widget(notes.yellow(), problems);
        let order = format!("{:?}", ORDERS[self.order]).to_lowercase();
        let help = format!("q quit   s sort (by {order})   tab other table   ↑↓ scroll");
        frame.render_widget(Line::from(help).dim(), keys);
    }

    fn summary(&self) -> Line<'_> {
        let Sample { view, host_activity, .. } = &self.sample;
        let writes = || host_activity.values().map(|it| it.writes);
        let figures = format!(
            "  {}/{} hosts up  {} disks, {} moving  {} writes/s, worst p99 {}  {} dirty, {} underprotected",
            view.hosts.iter().filter(|host| host.up).count(),
            view.hosts.len(),
            view.disks.len(),
            view.disks.iter().filter(|disk| disk.migrating_to.is_some()).count(),
            writes().map(|it| it.per_second).sum::<u64>(),
            latency(writes().filter_map(|it| it.p99_micros).max()),
            total(view, |disk| disk.dirty_bytes),
            total(view, |disk| disk.underprotected_bytes),
        );
        Line::from(vec!["Tandem".bold(), figures.into()])
    }

    fn hosts(&self) -> Vec<Entry> {
        let rows = self.sample.view.hosts.iter().map(|host| {
            let activity = self.sample.host_activity.get(&host.name);
            let color = match (host.up, host.retired, &host.detail) {
                (_, Some(true), _) => Color::DarkGray,
                (false, ..) => Color::Red,
                (true, _, None) if host.evacuating != Some(true) => Color::Reset,
                _ => Color::Yellow,
            };
            let writes = activity.map(|it| it.writes);
            let repair = [size(activity.map(|it| it.repair_bytes_per_second))];
            let (usual, reads) = (tables::host_row(host), cells(activity.map(|it| it.reads)));
            let row = [&usual[..2], &cells(writes), &reads, &repair, &usual[3..]].concat();
            (ORDERS[self.order].key(color, writes, host.dirty_bytes), (color, row))
        });
        sorted(rows.collect())
    }

    fn disks(&self) -> Vec<Entry> {
        let rows = self.sample.view.disks.iter().map(|disk| {
            let (writes, color) =
                (self.sample.disk_writes.get(&disk.name).copied(), disk_color(disk));
            let usual = tables::disk_row(disk);
            let row = [&usual[..3], &cells(writes), &usual[4..]].concat();
            (ORDERS[self.order].key(color, writes, disk.dirty_bytes), (color, row))
        });
        sorted(rows.collect())
    }
}

struct Pane {
    title: &'static str,
    in_focus: bool,
    first: usize,
}

impl Pane {
    fn draw(&self, frame: &mut Frame<'_>, area: Rect, headings: &[&str], rows: Vec<Entry>) {
        let widths = headings.iter().enumerate().map(|(column, heading)| {
            let widest = rows.iter().map(|(_, cells)| cells[column].chars().count()).max();
            Constraint::Length(widest.unwrap_or(0).max(heading.len()).max(5) as u16)
        });
        let widths: Vec<_> = widths.collect();
        let visible = rows.into_iter().skip(self.first).take(area.height.into());
        let frame_style = if self.in_focus { Style::new().cyan() } else { Style::new().dim() };
        let table = Table::new(visible.map(|(color, cells)| Row::new(cells).fg(color)), widths)
            .column_spacing(2)
            .header(Row::new(headings.iter().copied()).bold())
            .block(
                Block::new()
                    .borders(Borders::TOP)
                    .border_style(frame_style)
                    .title(format!("{} ", self.title)),
            );
        frame.render_widget(table, area);
    }
}

/// The sum of a figure over all disks. If some disk's is missing, the rest give only a lower bound.
fn total(view: &ClusterView, read: fn(&DiskView) -> Option<u64>) -> String {
    let bytes = view.disks.iter().filter_map(read).fold(0, u64::saturating_add);
    // While etcd is down, the disks of a host that does not answer are not even listed.
    let all_listed = view.etcd_trouble.is_none() || view.hosts.iter().all(|host| host.up);
    let complete = all_listed && view.disks.iter().all(|disk| read(disk).is_some());
    match (complete, bytes) {
        (true, _) => size(Some(bytes)),
        (false, 0) => "unknown".into(),
        (false, _) => format!("at least {}", size(Some(bytes))),
    }
}

fn sorted(mut rows: Vec<(impl Ord, Entry)>) -> Vec<Entry> {
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    rows.into_iter().map(|(_, row)| row).collect()
}

fn disk_color(disk: &DiskView) -> Color {
    match disk.state {
        State::Unknown | State::Reported(DiskState::Waiting | DiskState::Lost) => Color::Red,
        State::Detached => Color::DarkGray,
        _ if disk.underprotected_bytes != Some(0) || disk.detail.is_some() => Color::Yellow,
        _ if disk.migrating_to.is_some() => Color::Cyan,
        _ => Color::Reset,
    }
}

fn cells(activity: Option<Activity>) -> [String; 2] {
    [known(activity.map(|it| it.per_second)), latency(activity.and_then(|it| it.p99_micros))]
}

fn latency(micros: Option<u64>) -> String {
    known(micros.map(|micros| format!("{:?}", std::time::Duration::from_micros(micros))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary_of(underprotected: &[Option<u64>]) -> String {
        let disk = |bytes: &_| DiskView { underprotected_bytes: *bytes, ..DiskView::default() };
        let mut screen = Screen::default();
        screen.sample.view.disks = underprotected.iter().map(disk).collect();
        screen.summary().to_string()
    }

    #[test]
    fn a_total_admits_the_disks_that_it_could_not_count() {
        assert!(summary_of(&[Some(0), Some(0)]).ends_with(", 0 underprotected"));
        assert!(summary_of(&[Some(0), None]).ends_with(", unknown underprotected"));
        assert!(summary_of(&[Some(4096), None]).ends_with(", at least 4K underprotected"));
    }
}
