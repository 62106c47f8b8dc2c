//! `tandem top`: a live view of hosts and disks.

mod pane;
mod sample;
mod screen;

use std::io::IsTerminal;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use tandem_admin::Operator;

use self::sample::{Sample, Sampler};
use self::screen::Screen;
use crate::global::Global;
use crate::operate::block_on;

const PERIOD: Duration = Duration::from_secs(1);
const KEY_POLL: Duration = Duration::from_millis(100);

type Samples = mpsc::Receiver<Result<Sample, tandem_admin::Error>>;

/// With `--json`, prints one second's figures. Otherwise runs until `q` or `--timeout`.
pub fn run(global: &Global) -> anyhow::Result<()> {
    let mut sampler = Sampler::new(Operator::new(global.load_config()?)?);
    let (sender, samples) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        block_on(async {
            while sender.send(sampler.next().await).is_ok() {
                tokio::time::sleep(PERIOD).await;
            }
        })
    });
    if global.json {
        // The first has nothing to take rates against.
        samples.recv()??;
        return global.print(&samples.recv()??, |_| String::new());
    }
    ensure!(std::io::stdout().is_terminal(), "top needs a terminal: pass --json, or use `status`");
    let outcome = show(&mut ratatui::try_init()?, &samples, global.timeout);
    ratatui::restore();
    outcome
}

fn show(
    terminal: &mut DefaultTerminal,
    samples: &Samples,
    limit: Option<Duration>,
) -> anyhow::Result<()> {
    let (started, mut screen) = (Instant::now(), Screen::default());
    let mut stale = true;
    while limit.is_none_or(|limit| started.elapsed() < limit) {
        if let Ok(sample) = samples.try_recv() {
            screen.update(sample?);
            stale = true;
        }
        if stale {
            terminal.draw(|frame| screen.draw(frame))?;
        }
        stale = event::poll(KEY_POLL)?;
        if stale && let Some(key) = event::read()?.as_key_press_event() {
            match key.code {
                KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => break,
                other if screen.press(other).is_break() => break,
                _ => {}
            }
        }
    }
    Ok(())
}
