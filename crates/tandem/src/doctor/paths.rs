//! This machine's kernel paths to each disk that is on a `scsi://` volume.

use tandem_admin::problems::count;
use tandem_array::carrier::messages::Path;
use tandem_array::{ArrayAdmin, ClientOptions};

use super::{Finding, Subject, failed, ok, refused, warning};

/// Any host may have to take any disk over, so it needs them all. The check of etcd says if that does not answer.
pub fn paths(subject: &Subject) -> Vec<Finding> {
    let Ok(credentials) = subject.config.credentials(tandem_tls::Role::Host(subject.name)) else {
        return Vec::new();
    };
    let check = async {
        let (array, mut findings) = (ArrayAdmin::new(ClientOptions::default()), Vec::new());
        for disk in subject.config.registry(credentials).disks().await.unwrap_or_default() {
            let spec = &disk.entry.spec;
            findings.extend(match array.kernel_paths(&spec.volume).await {
                Ok(paths) => paths.map(|paths| judge(&spec.name, &paths)),
                Err(why) => Some(refused(format!("disk {}: {why}", spec.name))),
            });
        }
        findings
    };
    crate::operate::block_on(check).unwrap_or_else(|error| vec![refused(error)])
}

fn judge(disk: &str, paths: &[Path]) -> Finding {
    let describe =
        |it: &Path| format!(", {} {} {}", it.address, it.device, it.state).replace("  ", " ");
    let running = paths.iter().filter(|it| it.is_running()).count();
    let each = String::from_iter(paths.iter().map(describe));
    let found = format!("disk {disk} has {}{each}", count(running, "working path"));
    let remedy = "check the links, the zoning and the LUN's mapping, and rescan";
    match running {
        0 => failed(found, remedy),
        1 => warning(found, remedy),
        _ if running < paths.len() => warning(found, remedy),
        _ => ok(found),
    }
}
