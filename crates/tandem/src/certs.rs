//! `tandem certs`.

use serde_json::json;
use tandem_tls::{Authority, Role};

use crate::global::Global;
use crate::tables;

pub fn run(global: &Global) -> anyhow::Result<()> {
    let config = global.load_config()?;
    let mut wanted = vec![(Role::Admin, vec![]), (Role::Monitor, vec![])];
    wanted.push((Role::Etcd, config.etcd.addresses().collect()));
    wanted.extend(config.array.iter().map(|array| (Role::Array, vec![&*array.address])));
    wanted.extend(config.hosts.iter().map(|(name, host)| (Role::Host(*name), vec![&*host.admin])));

    let authority = Authority::open(&config.certs)?;
    let mut issued = Vec::new();
    for (role, addresses) in wanted {
        let names: Vec<_> = addresses.into_iter().map(without_port).collect();
        issued.push((role.to_string(), authority.issue(role, &names)?));
    }
    let documents = issued.iter().map(|(role, paths)| {
        json!({ "role": role, "ca": paths.ca, "cert": paths.cert, "key": paths.key })
    });
    global.print(&json!({ "certificates": documents.collect::<Vec<_>>() }), |_| {
        let rows = issued.iter().map(|(role, it)| [role.clone(), it.cert.display().to_string()]);
        let advice = "Give each machine ca.crt and its own .crt and .key. Keep ca.key here.";
        format!("{}\n{advice}", tables::align(rows))
    })
}

fn without_port(address: &str) -> String {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']).to_owned()
}
