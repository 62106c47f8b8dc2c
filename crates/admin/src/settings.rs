//! The settings that a daemon runs with, and changing them without a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_protocol::{Event, Tuning};
use tandem_registry::Fleet;
use tandem_runtime::Handle;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

use crate::Config;
use crate::config::ConfigError;

/// Each setting that bears on one host, by its dotted name, as TOML writes its value. Those of the
/// host's own section begin with `hosts.NAME.`, literally, so that two hosts' can be compared.
pub type Settings = BTreeMap<String, String>;

const OWN_SECTION: &str = "hosts.NAME";
/// No daemon reads this setting.
pub(crate) const COMMANDS_ONLY: &str = "etcd.peers";

/// Whether hosts are meant to agree on a setting.
pub fn is_shared(name: &str) -> bool {
    name.strip_prefix(OWN_SECTION).is_none_or(|own| own == ".flash_sector_size")
}

/// Whether a reload puts a setting into effect. The others take a restart.
pub fn is_reloadable(name: &str) -> bool {
    name.starts_with("tuning.") && name != "tuning.shards"
}

/// The fields of one section, each under `prefix`. One that is not set is left out.
pub(crate) fn flatten(prefix: &str, section: &impl Serialize) -> Settings {
    let table = toml::Table::try_from(section).unwrap_or_default();
    table.into_iter().map(|(key, value)| (format!("{prefix}.{key}"), value.to_string())).collect()
}

impl Config {
    /// What `host` would run with.
    pub fn settings_of(&self, host: HostId) -> Result<Settings, ConfigError> {
        let mut settings = flatten(OWN_SECTION, self.host(host)?);
        settings.extend(flatten("etcd", &self.etcd));
        settings.remove(COMMANDS_ONLY);
        settings.extend(flatten("tuning", &self.tuning));
        settings.insert("tls".into(), self.tls.to_string());
        Ok(settings)
    }
}

/// A setting on which a daemon and its config file disagree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Its dotted name.
    pub name: String,
    /// The daemon's value, or `None` if it is not set.
    pub from: Option<String>,
    /// The file's.
    pub to: Option<String>,
}

impl std::fmt::Display for Change {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [from, to] = [&self.from, &self.to].map(|it| it.as_deref().unwrap_or("unset"));
        write!(f, "{} from {from} to {to}", self.name)
    }
}

/// What a reload does, or would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reload {
    /// The changes that it puts into effect.
    pub applied: Vec<Change>,
    /// Those that wait for a restart.
    pub need_restart: Vec<Change>,
}

impl Reload {
    /// Compares a daemon's settings with its file's.
    pub fn between(running: &Settings, file: &Settings) -> Self {
        let names: BTreeSet<_> = running.keys().chain(file.keys()).collect();
        let changes = names.into_iter().map(|name| Change {
            name: name.clone(),
            from: running.get(name).cloned(),
            to: file.get(name).cloned(),
        });
        let (applied, need_restart) =
            changes.filter(|it| it.from != it.to).partition(|it| is_reloadable(&it.name));
        Self { applied, need_restart }
    }
}

/// The config that a daemon runs with.
pub struct RunningConfig {
    host: HostId,
    /// Held during a reload, so that an older reading of the file cannot be applied after a newer.
    path: Mutex<PathBuf>,
    config: watch::Sender<Config>,
}

impl RunningConfig {
    /// `config` was read from `path`, and has a section for `host`.
    pub fn new(host: HostId, path: PathBuf, config: Config) -> Self {
        Self { host, path: path.into(), config: watch::Sender::new(config) }
    }

    /// The config that is in effect now.
    pub(crate) fn current(&self) -> Config {
        self.config.borrow().clone()
    }

    /// The same, with the admin address that each live host has registered. It may have moved since the file was read.
    pub(crate) fn with_addresses_of(&self, fleet: &Fleet) -> Config {
        let mut config = self.current();
        for (host, section) in &mut config.hosts {
            if let Some(member) = fleet.get(host).filter(|it| it.live) {
                section.admin.clone_from(&member.record.admin);
            }
        }
        config
    }

    /// What is in effect now.
    pub fn settings(&self) -> Settings {
        self.config.borrow().settings_of(self.host).unwrap_or_default()
    }

    /// Reads the file again, and gives the data path its tuning. A bad file changes nothing.
    pub async fn reload(&self, data_path: &Handle) -> Result<Reload, ConfigError> {
        let outcome = self.apply_file(data_path).await;
        match &outcome {
            Ok(Reload { applied, need_restart }) => {
                applied.iter().for_each(|it| tracing::info!("changed {it}"));
                need_restart.iter().for_each(|it| tracing::warn!("a restart would change {it}"));
                tracing::info!("reloaded the config");
            }
            Err(error) => tracing::error!(%error, "the config was not reloaded"),
        }
        outcome
    }

    async fn apply_file(&self, data_path: &Handle) -> Result<Reload, ConfigError> {
        let held = self.path.lock().await;
        // This thread also renews the host's lease, so it must not wait for a file system.
        let path = held.clone();
        let file = tokio::task::spawn_blocking(move || Config::load(&path));
        let file = file.await.expect("a panic ends the daemon")?;
        let reload = Reload::between(&self.settings(), &file.settings_of(self.host)?);
        self.config
            .send_modify(|it| it.tuning = Tuning { shards: it.tuning.shards, ..file.tuning });
        data_path.deliver(Event::Retune(self.config.borrow().tuning));
        Ok(reload)
    }
}
