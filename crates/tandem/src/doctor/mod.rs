//! `tandem doctor`: checks this machine as a host, and says what to mend. It changes nothing, and
//! works whether or not the daemon runs.

mod cluster;
mod hypervisor;
mod machine;
mod paths;

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Serialize;
use tandem_admin::Config;
use tandem_admin::config::HostSection;
use tandem_admin::problems::count;
use tandem_log::HostId;

pub use self::hypervisor::{HOOK, LIBVIRT_WITH_NBD_RECONNECT, has_hook, version_in};
use crate::global::Global;
use crate::host::machine_name;
use crate::tables::align;

const TIME_LIMIT: Duration = Duration::from_secs(15);

type Check = fn(&Subject) -> Vec<Finding>;

const CHECKS: [(&str, Check); 11] = [
    ("keys", cluster::keys),
    ("etcd", cluster::etcd),
    ("daemon", cluster::daemon),
    ("peers", cluster::peers),
    ("cores", machine::cores),
    ("flash", machine::flash),
    ("paths", paths::paths),
    ("sockets", machine::sockets),
    ("qemu", hypervisor::qemu),
    ("libvirt", hypervisor::libvirt),
    ("guests", hypervisor::guests),
];

#[derive(clap::Args)]
pub struct Args {
    /// This machine's section of the config [default: as in its bundle, or else its short name]
    #[arg(long, env = "TANDEM_HOST")]
    host: Option<HostId>,
}

/// The host that is being checked.
struct Subject {
    name: HostId,
    section: HostSection,
    config: Config,
    config_path: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Verdict {
    Ok,
    /// It works, but less well than it could.
    Warning,
    /// The host cannot serve, or guests can get errors.
    Failed,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    found: String,
    remedy: Option<String>,
}

fn ok(found: impl ToString) -> Finding {
    Finding { check: "", verdict: Verdict::Ok, found: found.to_string(), remedy: None }
}

fn warning(found: impl ToString, remedy: impl ToString) -> Finding {
    Finding { verdict: Verdict::Warning, remedy: Some(remedy.to_string()), ..ok(found) }
}

fn failed(found: impl ToString, remedy: impl ToString) -> Finding {
    Finding { verdict: Verdict::Failed, ..warning(found, remedy) }
}

/// For an error whose message already says what to do.
fn refused(error: impl ToString) -> Finding {
    Finding { verdict: Verdict::Failed, ..ok(error) }
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let config = global.load_config()?;
    let name = args.host.or_else(|| name_in_bundle(global)).map_or_else(machine_name, Ok)?;
    let section = config.host(name).context("pass --host, or set TANDEM_HOST")?.clone();
    let subject = Subject { name, section, config, config_path: global.config.clone() };
    let findings = examine(subject, global.timeout.unwrap_or(TIME_LIMIT));
    global
        .print(&serde_json::json!({ "host": name, "findings": findings }), |_| text(&findings))?;
    let failures = findings.iter().filter(|it| it.verdict == Verdict::Failed).count();
    anyhow::ensure!(failures == 0, "{name} has {} to mend", count(failures, "fault"));
    Ok(())
}

/// The name that systemd gives the daemon, from the file that `host bundle` put beside the config.
fn name_in_bundle(global: &Global) -> Option<HostId> {
    let text = std::fs::read_to_string(global.config.with_file_name("host.env")).ok()?;
    text.trim().strip_prefix("TANDEM_HOST=")?.parse().ok()
}

/// Each check has a thread, so that a device or a libvirtd that hangs is a finding like any other.
fn examine(subject: Subject, limit: Duration) -> Vec<Finding> {
    let (subject, deadline) = (Arc::new(subject), Instant::now() + limit);
    let running = CHECKS.map(|(name, check)| {
        let (subject, (sender, receiver)) = (subject.clone(), mpsc::channel());
        std::thread::spawn(move || sender.send(check(&subject)));
        (name, receiver)
    });
    let collect = |(check, receiver): (_, mpsc::Receiver<Vec<_>>)| {
        let hung = |_| vec![failed(format!("no answer within {limit:?}"), "see whether it hangs")];
        let found = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        found.unwrap_or_else(hung).into_iter().map(move |it| Finding { check, ..it })
    };
    running.into_iter().flat_map(collect).collect()
}

fn text(findings: &[Finding]) -> String {
    align(findings.iter().flat_map(|Finding { check, verdict, found, remedy }| {
        let verdict = match verdict {
            Verdict::Ok => "ok",
            Verdict::Warning => "WARNING",
            Verdict::Failed => "FAILED",
        };
        let remedy = remedy.iter().map(|it| [String::new(), String::new(), format!("-> {it}")]);
        [[verdict.into(), (*check).into(), found.clone()]].into_iter().chain(remedy)
    }))
}

/// What a program prints, or else why it failed. `None` if there is no such program.
fn output_of(program: &str, args: &[&str]) -> Option<Result<String, String>> {
    let output = Command::new(program).args(args).env("LC_ALL", "C").stdin(Stdio::null()).output();
    let output = output.ok()?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    Some(match output.status.success() {
        true => Ok(text(&output.stdout)),
        false => Err(text(&output.stderr).replace('\n', "; ")),
    })
}

/// Whether an account fails `test FLAG PATH`. Only root can find that out.
fn is_denied(user: &str, flag: &str, path: &std::path::Path) -> bool {
    let Some(Ok(group)) = output_of("id", &["--group", user]) else { return false };
    let path = path.to_string_lossy();
    let args = ["--reuid", user, "--regid", &group, "--init-groups", "test", flag, &path];
    // `test` fails in silence, and `setpriv` does not.
    output_of("setpriv", &args).is_some_and(|outcome| outcome.is_err_and(|why| why.is_empty()))
}

impl Subject {
    /// The account of the packaged service, if that is what runs with this config.
    fn service_user(&self) -> Option<&'static str> {
        self.config_path.starts_with("/etc/tandem").then_some("tandem")
    }
}
