//! Runs one operation for the command line: bounded by `--timeout`, with progress on stderr.

use std::convert::Infallible;
use std::ffi::OsString;
use std::io::{IsTerminal, Write, stderr};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use tandem_admin::api::BackupClient;
pub use tandem_admin::commands::CHANGE_LIMIT;
use tandem_admin::commands::LOOK_LIMIT;
use tandem_admin::operations::Progress;
use tandem_admin::units::format_seconds;
use tandem_admin::{Config, Error, Operator};
use tandem_log::HostId;
use tandem_tls::Role;
use tokio::sync::watch;
use tokio::time::{interval, sleep, timeout};

use crate::global::Global;

const QUIET_START: Duration = Duration::from_millis(700);
const REDRAW_PERIOD: Duration = Duration::from_millis(120);
const QUIET_OUTAGE: Duration = Duration::from_secs(5);
const BAR: &str = "{spinner} {elapsed:>3} [{bar:24}] {percent:>3}% {prefix}{wide_msg}";
const SPINNER: &str = "{spinner} {elapsed:>3} {wide_msg}";

/// Runs a future on this thread, without waiting afterwards for a DNS look-up that hangs.
pub fn block_on<T>(future: impl Future<Output = T>) -> std::io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let output = runtime.block_on(future);
    runtime.shutdown_background();
    Ok(output)
}

/// Runs an operation that only reads.
pub fn look<T>(
    global: &Global,
    operation: impl AsyncFnOnce(&Operator) -> Result<T, Error>,
) -> anyhow::Result<T> {
    look_within(global, LOOK_LIMIT, operation)
}

/// The same for one that takes longer.
pub fn look_within<T>(
    global: &Global,
    default_limit: Duration,
    operation: impl AsyncFnOnce(&Operator) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let operator = Operator::new(global.load_config()?)?;
    Ok(block_on(operator.within(global.timeout.unwrap_or(default_limit), operation(&operator)))??)
}

/// Runs an operation that may change something, with the admin's key, and puts it on record.
pub fn act<T>(
    global: &Global,
    default_limit: Duration,
    operation: impl AsyncFnOnce(&Operator) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let config = global.load_config()?;
    check_admin(&config)?;
    let operator = Operator::with_role(Role::Admin, config)?;
    let command = command_line(std::env::args_os().skip(1));
    let operation = wait_for(global, &operator, default_limit, operation);
    let (outcome, is_logged) = block_on(operator.on_record(&command, operation))?;
    if outcome.is_ok() && !is_logged {
        eprintln!("tandem: no host answered, so this command is in no host's log");
    }
    Ok(outcome?)
}

/// Fails unless this user has the admin's key.
pub fn check_admin(config: &Config) -> anyhow::Result<()> {
    anyhow::ensure!(!config.tls || config.own_role() == Role::Admin, Error::Forbidden);
    Ok(())
}

/// Runs an operation with a host's own key. The daemons that it asks put it on record.
pub fn act_as_host<T>(
    global: &Global,
    host: HostId,
    default_limit: Duration,
    operation: impl AsyncFnOnce(&Operator) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let operator = Operator::with_role(Role::Host(host), global.load_config()?)?;
    Ok(block_on(wait_for(global, &operator, default_limit, operation))??)
}

/// Runs an operation with the backups' key. The host that carries it out puts it on record.
pub fn act_with_backups_key<T>(
    global: &Global,
    default_limit: Duration,
    operation: impl AsyncFnOnce(&BackupClient) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let client = BackupClient::new(global.load_config()?)?;
    let after = global.timeout.unwrap_or(default_limit);
    let outcome = block_on(async { timeout(after, operation(&client)).await })?;
    let advice =
        "What was started goes on. Repeat the command, with --existing if it makes a checkpoint";
    Ok(outcome.map_err(|_| Error::TimedOut {
        after,
        waiting: "no host has finished it".into(),
        advice,
    })??)
}

async fn wait_for<T>(
    global: &Global,
    operator: &Operator,
    default_limit: Duration,
    operation: impl AsyncFnOnce(&Operator) -> Result<T, Error>,
) -> Result<T, Error> {
    let limit = global.timeout.unwrap_or(default_limit);
    tokio::select! {
        result = operator.within(limit, operation(operator)) => result,
        never = draw(operator.progress()), if !global.json => match never {},
        never = tell_of_outage(operator), if !global.json && !stderr().is_terminal() => match never {},
    }
}

/// A script's log has no line of progress, so it is told once why nothing happens.
async fn tell_of_outage(operator: &Operator) -> Infallible {
    loop {
        sleep(QUIET_OUTAGE).await;
        if let Some(outage) = operator.etcd_outage() {
            writeln!(stderr(), "tandem: still waiting: {outage}").ok();
            return std::future::pending().await;
        }
    }
}

/// The words of a command, without the passwords that a volume's URI may have.
fn command_line(words: impl Iterator<Item = OsString>) -> String {
    let without_secrets = |word: OsString| {
        let word = word.to_string_lossy();
        // What precedes `://` is no scheme if it has the `%` before a password.
        let Some((scheme, rest)) = word.split_once("://").filter(|(it, _)| !it.contains('%'))
        else {
            return word.rsplit_once('@').map_or(word.to_string(), |(_, it)| format!("...@{it}"));
        };
        let (before_query, query) = rest.split_once('?').unwrap_or((rest, ""));
        // With an `@` after the `?`, either side may be part of a password.
        let place = before_query.rsplit('@').next().filter(|_| !query.contains('@'));
        format!("{scheme}://{}", place.unwrap_or("..."))
    };
    // A URI that is mistyped may lack the `@` after its password, or the `://` before its options.
    let cut_short = |word: String| match word.split_once(['%', '?']) {
        Some((start, _)) => format!("{start}..."),
        None => word,
    };
    words.map(without_secrets).map(cut_short).collect::<Vec<_>>().join(" ")
}

/// Draws nothing unless stderr is a terminal, and clears its line when dropped.
pub async fn draw(progress: watch::Receiver<Progress>) -> Infallible {
    sleep(QUIET_START).await;
    let bar = ProgressBar::no_length();
    let mut redraws = interval(REDRAW_PERIOD);
    loop {
        let Progress { waiting, remaining_bytes, remaining_seconds } = progress.borrow().clone();
        let total = bar.length().max(remaining_bytes).filter(|bytes| *bytes > 0);
        if let Ok(style) = ProgressStyle::with_template(total.map_or(SPINNER, |_| BAR)) {
            bar.set_style(style.progress_chars("=> "));
        }
        if let Some((total, remaining)) = total.zip(remaining_bytes) {
            bar.set_length(total);
            bar.set_position(total - remaining);
        }
        let left = remaining_seconds.or_else(|| at_the_rate_so_far(&bar));
        let left = left.map(|it| format!("{} left: ", format_seconds(it.ceil())));
        bar.set_prefix(left.unwrap_or_default());
        bar.set_message(waiting);
        bar.tick();
        redraws.tick().await;
    }
}

/// The seconds that are left, once enough is done to tell.
fn at_the_rate_so_far(bar: &ProgressBar) -> Option<f64> {
    const ENOUGH: f64 = 0.02;
    let done = bar.position() as f64 / bar.length()? as f64;
    (done >= ENOUGH).then(|| bar.elapsed().as_secs_f64() * (1.0 - done) / done)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_password_is_left_out_even_of_a_uri_that_is_mistyped() {
        for start in ["iscsi://", "iscsi:/", "--volume=iscsi:", ""] {
            for password in ["s3cret", "s3cret?s3cret", "s3cret@s3cret", "s3cret://s3cret"] {
                let word = format!("{start}vm%{password}@san/iqn.x/1");
                let line = super::command_line([word.into()].into_iter());
                assert!(!line.contains("s3cret"), "{line}");
            }
        }
    }

    #[test]
    fn a_password_is_left_out_of_a_uri_that_lacks_its_at_sign() {
        for start in ["iscsi://", "iscsi:/", "--volume=iscsi:", ""] {
            for rest in ["vm%s3cret", "vm%s3cretsan/iqn.x/1", "san/iqn.x/1?password=s3cret"] {
                let line = super::command_line([format!("{start}{rest}").into()].into_iter());
                assert!(!line.contains("s3cret"), "{line}");
            }
        }
    }
}
