//! A wrong config says what is wrong with it.
#![allow(clippy::unwrap_used)]

use tandem_admin::Config;
use tandem_admin::config::{ConfigError, listen_address};
use tandem_tls::Role;

const GOOD: &str = r#"
[etcd]
endpoints = ["https://etcd.example.net:2379"]

[hosts.h1]
peer = "h1.example.net:7410"
admin = "10.0.0.1:7411"
flash = "h1.flash"
flash_size = "64M"
"#;

const SECOND_HOST: &str = r#"
[hosts.h2]
domain = "rack1"
peer = "h2.example.net:7410"
admin = "10.0.0.2:7411"
flash = "h2.flash"
"#;

fn load(text: &str) -> Result<Config, ConfigError> {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("tandem.toml"), text).unwrap();
    Config::load(&dir.path().join("tandem.toml"))
}

#[test]
fn a_short_config_has_tls_and_absolute_paths_and_survives_being_printed() {
    let config = load(GOOD).unwrap();
    let host = config.host("h1".parse().unwrap()).unwrap();
    assert!(config.tls && config.certs.is_absolute() && host.flash[0].is_absolute());
    assert_eq!(host.flash_size, Some(64 << 20));
    assert!(config.etcd.addresses().eq(["etcd.example.net:2379"]));
    assert_eq!(load(&toml::to_string(&config).unwrap()).unwrap(), config);
}

#[test]
fn flash_can_be_a_list_and_is_printed_as_one_only_if_it_has_several_paths() {
    for (list, count) in [("['a']", 1), ("['a', '/dev/b']", 2)] {
        let config = load(&GOOD.replace("\"h1.flash\"", list)).unwrap();
        let paths = &config.host("h1".parse().unwrap()).unwrap().flash;
        assert!(paths.len() == count && paths.iter().all(|it| it.is_absolute()));
        assert_eq!(toml::to_string(&config).unwrap().contains("flash = ["), count > 1);
    }
}

#[test]
fn every_setting_that_counts_bytes_takes_a_unit() {
    let defaults = toml::Table::try_from(load(GOOD).unwrap().tuning).unwrap();
    for key in defaults.keys().filter(|key| key.contains("bytes")) {
        let tuning = load(&format!("{GOOD}[tuning]\n{key} = \"0.75M\"")).unwrap().tuning;
        assert_eq!(toml::Table::try_from(tuning).unwrap()[key], (3i64 << 18).into(), "{key}");
    }
}

#[test]
fn a_host_listens_on_its_own_address_or_for_a_name_on_all() {
    let listen = |address, chosen| listen_address(address, chosen).to_string();
    assert_eq!(listen("10.0.0.1:7411", None), "10.0.0.1:7411");
    assert_eq!(listen("h1.example.net:7410", None), "0.0.0.0:7410");
    assert_eq!(listen("10.0.0.1:7411", "[::]:1".parse().ok()), "[::]:1");
}

#[test]
fn each_mistake_is_named() {
    for (right, wrong, hint) in [
        ("flash_size", "flash_sise", "flash_sise"),
        ("\"64M\"", "\"64X\"", "is not a size"),
        ("\"h1.flash\"", "[]", "list 1 to 32 drives"),
        ("\"h1.flash\"", "['a', 'b', 'a']", "names a twice"),
        ("\"h1.flash\"", "3", "a path in quotes, or a list"),
        (":7410", "", "hosts.h1.peer"),
        ("h1.example.net:7410", "10.0.0.1:7411", "are both"),
        ("hosts.h1", "hosts.H_1", "is not a host name"),
        ("\"https://etcd.example.net:2379\"", "", "etcd.endpoints is empty"),
        ("flash_size = \"64M\"", "flash_sector_size = 1000", "512 or 4096"),
        ("flash_size = \"64M\"", "cores = [2, 3, 2]", "a core twice"),
        ("[hosts.h1]", "[tuning]\nrepair_bytes_per_second = 0\n[hosts.h1]", "cannot be turned off"),
        ("[hosts.h1]", "[tuning]\nhold = \"1M\"\n[hosts.h1]", "`m` for minutes"),
        ("[hosts.h1]", "[tuning]\nhedge_after = 500\n[hosts.h1]", "a number with a unit"),
        ("[hosts.h1]", &format!("{SECOND_HOST}[hosts.h1]\ndomain = \"Rack1 \""), "in one way"),
    ] {
        let message = load(&GOOD.replace(right, wrong)).unwrap_err().to_string();
        assert!(message.contains(hint) && message.contains("tandem.toml"), "{message}");
    }
}

#[test]
fn a_machine_that_was_another_host_passes_over_that_ones_revoked_key() {
    let (dir, mut config) =
        (tempfile::tempdir().unwrap(), load(&[GOOD, SECOND_HOST].concat()).unwrap());
    config.certs = dir.path().into();
    let mut authority = config.open_or_found_authority().unwrap();
    let [old, new] = ["h1", "h2"].map(|name| Role::Host(name.parse().unwrap()));
    for role in [new, old] {
        config.issue(&authority, role).unwrap();
    }
    authority.revoke("h1".parse().unwrap(), &Default::default()).unwrap();
    drop(authority);
    assert_eq!(config.own_role(), new);
}

#[test]
fn a_removed_switch_is_refused_by_name() {
    for key in ["timed_read_lease", "skip_map"] {
        let refusal = load(&format!("{GOOD}[tuning]\n{key} = false")).unwrap_err().to_string();
        assert!(refusal.contains(&format!("unknown field `{key}`")), "{refusal}");
    }
}

#[test]
fn every_number_and_time_in_the_tuning_has_a_bound() {
    for (key, default) in toml::Table::try_from(load(GOOD).unwrap().tuning).unwrap() {
        let huge = match default {
            toml::Value::Boolean(_) => continue,
            toml::Value::Integer(_) => i64::MAX.to_string(),
            _ => "'500y'".into(),
        };
        let refusal = load(&format!("{GOOD}[tuning]\n{key} = {huge}")).unwrap_err().to_string();
        assert!(refusal.contains(&format!("tuning.{key} ")), "{refusal}");
    }
}
