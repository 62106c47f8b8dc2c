//! `tandem upgrade`.

use tandem_admin::operations::{ReleaseInUse, UpgradeView};
use tandem_log::HostId;
use tandem_protocol::FORMATS;

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, act, look};
use crate::tables::{align, known};

/// A row names this many hosts, and counts the rest.
const HOSTS_NAMED: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show which release each host runs, and whether hosts can still go back
    Status,
    /// Let hosts use the newest format. After this, none can go back to a release that lacks it
    Commit {
        /// Commit while every daemon is stopped, whichever releases they last ran. A cluster of 0.3.0 or 0.4.0 needs this
        #[arg(long)]
        offline: bool,
    },
    /// Print the oldest and the newest format that this program reads, for its package
    #[command(hide = true)]
    Formats,
}

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    let view = match command {
        Command::Status => look(global, async |it| it.upgrade_status().await)?,
        Command::Commit { offline } => act(global, CHANGE_LIMIT, async |it| match offline {
            true => it.commit_upgrade_offline().await,
            false => it.commit_upgrade().await,
        })?,
        Command::Formats => {
            return global.print(&FORMATS, |it| format!("{} {}", it.oldest, it.newest));
        }
    };
    global.print(&view, describe)
}

fn describe(view: &UpgradeView) -> String {
    let row = |ReleaseInUse { release, hosts }: &ReleaseInUse| {
        let release = release.as_ref();
        let version = release.map_or("0.2", |it| &it.version).to_owned();
        let [wire, formats] = [release.map(|it| it.wire), release.map(|it| it.formats)].map(known);
        [version, wire, formats, hosts.len().to_string(), some_of(hosts)]
    };
    let headings = ["VERSION", "WIRE", "FORMATS", "HOSTS", "NAMES"].map(Into::into);
    let table = align([headings].into_iter().chain(view.releases.iter().map(row)));
    let UpgradeView { format, readable_by_all: next, .. } = view;
    let advice = match view.laggards() {
        _ if *format < FORMATS.oldest => {
            "This release needs `tandem upgrade commit --offline`, with every daemon stopped."
                .into()
        }
        _ if next < format => {
            let behind = view.releases.iter().filter(|it| it.newest_format() < *format);
            let behind = Vec::from_iter(behind.flat_map(|it| it.hosts.iter().copied()));
            format!("Still to be started on a release that has it: {}.", some_of(&behind))
        }
        laggards if !laggards.is_empty() => {
            format!("Still to be upgraded: {}.", some_of(&laggards))
        }
        _ if next > format => format!(
            "Every host can read format {next}. `tandem upgrade commit` moves the cluster to it, for good."
        ),
        _ => "There is nothing to commit.".into(),
    };
    let state = match &view.ahead_of_etcd[..] {
        [] => format!(
            "The cluster uses format {format}, so a host can run any release that has that."
        ),
        ahead => format!(
            "etcd says format {format}, but has forgotten a commit, and {} cannot go back. Commit again.",
            some_of(ahead)
        ),
    };
    format!("{table}\n{state}\n{advice}")
}

fn some_of(hosts: &[HostId]) -> String {
    let named: Vec<_> = hosts.iter().take(HOSTS_NAMED).map(HostId::as_str).collect();
    match hosts.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
