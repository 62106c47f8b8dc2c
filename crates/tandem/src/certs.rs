//! `tandem certs`.

use std::time::Duration;

use serde_json::json;
use tandem_admin::operations::{Finding, Flaw, RotationStep};
use tandem_log::HostId;
use tandem_tls::{Authority, RevocationList};

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, act, look_within};
use crate::tables;

/// A check asks etcd, and then each port with several keys. Each may wait for one that is silent.
const CHECK_LIMIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give etcd the revocations that a bundle has brought, on a machine that runs no host
    Accept,
    /// Try every port with keys that it must admit, and with keys that it must refuse
    Check,
    /// Revoke a host's key, and keep its flash. Its daemon stops until it has a new bundle
    Revoke {
        /// The host
        host: HostId,
    },
    /// Replace the authority and every key, in three steps, while the cluster runs
    Rotate {
        step: Step,
        /// Go on without machines that do not answer. They are shut out until they have a new bundle
        #[arg(long)]
        force: bool,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Make a new authority, and trust it beside the old one
    Begin,
    /// Replace every key by one from the new authority
    Switch,
    /// Stop trusting the old authority
    Finish,
}

pub fn run(global: &Global, Args { command }: Args) -> anyhow::Result<()> {
    match command {
        None => issue(global),
        Some(Command::Accept) => accept(global),
        Some(Command::Check) => check(global),
        Some(Command::Revoke { host }) => {
            let untried = act(global, CHANGE_LIMIT, async |it| it.revoke_key(host).await)?;
            let document = json!({ "name": host, "key_revoked": true, "not_checked": untried });
            global.print(&document, |_| describe_revocation(host, &untried))
        }
        Some(Command::Rotate { step, force }) => rotate(global, step, force),
    }
}

/// `untried` has the ports that could not be tried with the key.
pub fn describe_revocation(host: HostId, untried: &[Finding]) -> String {
    let untried = describe_untried(untried);
    format!(
        "{host}'s key is revoked; `tandem host bundle {host}` makes a new one.\n\
         The backups' key is revoked with it. A backup that cannot read its host's key needs the new backup.crt and backup.key.\n{untried}\
         etcd keeps connections that are open. If the key may be in other hands, restart its members in turn, and then run `tandem certs check`."
    )
}

fn describe_untried(untried: &[Finding]) -> String {
    untried.iter().map(|it| format!("Not checked: {it}.\n")).collect()
}

fn issue(global: &Global) -> anyhow::Result<()> {
    let config = global.load_config()?;
    let is_new = Authority::is_blank(&config.certs);
    let issued = config.issue_certificates(&config.open_or_found_authority()?)?;
    if is_new && !global.json {
        eprintln!("tandem: this is a new authority, whose keys no running cluster accepts");
    }
    let documents = issued.iter().map(|(role, paths)| {
        json!({ "role": role.to_string(), "ca": paths.ca, "cert": paths.cert, "key": paths.key })
    });
    global.print(&json!({ "certificates": documents.collect::<Vec<_>>() }), |_| {
        let rows =
            issued.iter().map(|(role, it)| [role.to_string(), it.cert.display().to_string()]);
        let advice =
            "`tandem host bundle` packs each machine's files. Keep ca.key and admin.key here.";
        format!("{}\n{advice}", tables::align(rows))
    })
}

fn accept(global: &Global) -> anyhow::Result<()> {
    let certs = global.load_config()?.certs;
    RevocationList::accept_bundled(&certs)?;
    let path = RevocationList::path(&certs);
    global.print(&json!({ "path": path }), |_| {
        format!("{} has every revocation that a bundle has brought.", path.display())
    })
}

fn check(global: &Global) -> anyhow::Result<()> {
    let findings = look_within(global, CHECK_LIMIT, async |it| it.check_keys().await)?;
    let (untried, findings): (Vec<_>, Vec<_>) =
        findings.into_iter().partition(|it| it.flaw == Flaw::PeerPortUnreachable);
    global.print(&json!({ "findings": findings, "not_checked": untried }), |_| {
        let other = if untried.is_empty() { "" } else { "other " };
        let verdict = match &findings[..] {
            [] => format!("Every {other}port admits the keys that it should, and no others."),
            _ => findings.iter().map(|finding| format!("{finding}\n")).collect(),
        };
        describe_untried(&untried) + &verdict
    })?;
    anyhow::ensure!(findings.is_empty(), "mend those ports, and check again");
    Ok(())
}

fn rotate(global: &Global, step: Step, force: bool) -> anyhow::Result<()> {
    let (step, done, more, next) = match step {
        Step::Begin => (
            RotationStep::Begin,
            "The new authority is in ca.crt.",
            "give Prometheus that file, and restart etcd's members in turn",
            "tandem certs rotate switch",
        ),
        Step::Switch => (
            RotationStep::Switch,
            "Every key has been replaced.",
            "and give Prometheus the new monitor.crt and monitor.key, any control plane control.crt and control.key, and backup jobs backup.crt and backup.key",
            "tandem certs rotate finish",
        ),
        Step::Finish => (
            RotationStep::Finish,
            "The old authority is no longer in ca.crt.",
            "give Prometheus that file, and restart etcd's members in turn",
            "tandem certs check",
        ),
    };
    act(global, CHANGE_LIMIT, async |it| it.rotate(step, force).await)?;
    global.print(&json!({ "next": next }), |_| {
        format!("{done} Give every machine a new bundle, {more}. Then run `{next}`.")
    })
}
