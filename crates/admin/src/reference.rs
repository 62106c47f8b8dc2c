//! `docs/settings.md`, made from the config's own types, comments and defaults.

use std::collections::BTreeSet;

use documented::{Documented, DocumentedFields};
use serde::Serialize;
use tandem_protocol::Tuning;

use crate::Config;
use crate::config::{ArraySection, EtcdSection, HostSection};
use crate::settings::{COMMANDS_ONLY, flatten, is_reloadable};
use crate::units::format_size;

/// Every setting that has no default, and no other.
const SMALLEST_CONFIG: &str = r#"[etcd]
endpoints = ["192.0.2.11:2379"]

[array]
address = "192.0.2.11:7412"
dir = "/var/lib/tandem-array"

[hosts.h1]
peer = "192.0.2.11:7410"
admin = "192.0.2.11:7411"
flash = "/dev/disk/by-id/nvme-example"
"#;

const INTRODUCTION: &str = "\
# Settings

<!-- `make reference` generates this page from the code. Edit the comments there. -->

One TOML file names the cluster, and every machine can have the same one. It is `/etc/tandem/tandem.toml`, unless `--config` or
`TANDEM_CONFIG` names another. `tandem config` checks it, and prints it with the defaults filled in. An unknown key is an error.

Addresses are `HOST:PORT`, where `HOST` may be a DNS name. Relative paths start at the file's own folder. Times have units, as in `\"500us\"`
or `\"1h\"`. A size is a number of bytes, or has a unit: `\"1.5G\"` and `\"1.5GiB\"` count in powers of 1024, and `\"1.5GB\"` in powers of 1000.
A disk's own settings are in etcd: see `tandem disk set --help`.

## Changing a setting

Edit the file that you administer from, give each machine [its bundle](install.md), and run `tandem host reload`. Guests notice nothing.
`systemctl reload tandem-host` reloads one host too, but reports errors only in its log. A file
with an error changes nothing. The command says which changes took effect, and which wait for a restart. `tandem status` names the
settings on which running hosts differ, and `tandem doctor` those on which a daemon differs from its file.
";

const ENVIRONMENT: &str = "
## The environment

The systemd unit and the libvirt hook read these from `/etc/tandem/host.env`, and then from `/etc/default/tandem`.

| variable | default | meaning |
| --- | --- | --- |
| `TANDEM_CONFIG` | `/etc/tandem/tandem.toml` | The config file. |
| `TANDEM_FLASH_IN_MEMORY` | unset | If it is `1`, a trial whose config has `[array]` may keep flash on tmpfs or a RAM disk. A power cut then loses acknowledged writes. |
| `TANDEM_HOST` | the machine's short name | Which `[hosts.NAME]` section is this machine's. |
| `TANDEM_LIBVIRT_LOGS` | `/var/log/libvirt/qemu` | Where libvirt keeps each guest's log, from which the hook learns why a guest has ended. |
| `TANDEM_LOG` | `info` | How much a daemon logs, as in `debug` or `info,tandem_protocol=debug`. |
";

/// The page, as Markdown.
pub fn settings_page() -> String {
    let config: Config = toml::from_str(SMALLEST_CONFIG).expect("it has every required setting");
    let (array, host) = (config.array.as_ref(), config.hosts.values().next());
    [
        INTRODUCTION,
        &format!("\n## The smallest config\n\n```toml\n{SMALLEST_CONFIG}```\n"),
        &section::<Config>("", &config),
        &section::<EtcdSection>("etcd", &config.etcd),
        &section::<HostSection>("hosts.NAME", &host),
        &section::<Tuning>("tuning", &config.tuning),
        &section::<ArraySection>("array", &array),
        ENVIRONMENT,
    ]
    .concat()
}

fn section<T: Documented + DocumentedFields>(prefix: &str, example: &impl Serialize) -> String {
    let values = flatten(prefix, example);
    let required: BTreeSet<_> =
        SMALLEST_CONFIG.lines().filter_map(|line| Some(line.split_once(" = ")?.0)).collect();
    let rows = T::FIELD_NAMES.iter().zip(T::FIELD_DOCS).filter_map(|(field, meaning)| {
        let name = format!("{prefix}.{field}");
        let default = match values.get(&name) {
            Some(table) if table.starts_with('{') => return None,
            _ if name == "tuning.longest_pause" => return None,
            _ if required.contains(field) => "required".into(),
            Some(value) => format!("`{value}`{}", as_a_size(field, value).unwrap_or_default()),
            None => "unset".into(),
        };
        let takes = match name.as_str() {
            COMMANDS_ONLY => "-",
            name if is_reloadable(name) => "reload",
            _ => "restart",
        };
        Some(format!("| `{field}` | {default} | {takes} | {} |\n", meaning.replace('\n', " ")))
    });
    let title = if prefix.is_empty() { "At the top".into() } else { format!("`[{prefix}]`") };
    let headings = "| setting | default | a change takes a | meaning |\n| --- | --- | --- | --- |";
    format!("\n## {title}\n\n{}\n\n{headings}\n{}", T::DOCS, rows.collect::<String>())
}

fn as_a_size(field: &str, value: &str) -> Option<String> {
    field.contains("bytes").then_some(format!(" ({})", format_size(value.parse().ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_published_page_is_what_the_code_generates() {
        let published = include_str!("../../../docs/settings.md");
        assert!(published == settings_page(), "docs/settings.md is stale: run `make reference`");
    }

    #[test]
    fn every_setting_that_is_called_required_is_so() {
        for line in SMALLEST_CONFIG.lines().filter(|line| line.contains(" = ")) {
            assert!(
                toml::from_str::<Config>(&SMALLEST_CONFIG.replace(line, "")).is_err(),
                "{line}"
            );
        }
    }
}
