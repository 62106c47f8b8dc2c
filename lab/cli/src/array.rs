//! `tandem-lab array`.

use tandem::Global;
use tandem_admin::config::listen_address;
use tandem_test_array::ServerConfig;
use tandem_tls::{Credentials, Role};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve the raw files that the config's [array] section names, throttled as it says
    Run,
}

pub fn run(global: &Global, Command::Run: Command) -> anyhow::Result<()> {
    let config = global.load_config()?;
    let array = config.array()?;
    let _logs = tandem::prepare_process(global)?;
    let credentials = config.credentials(Role::Array)?;
    credentials.iter().try_for_each(Credentials::follow_files)?;
    match tandem_test_array::serve(ServerConfig {
        listen: listen_address(&array.address, array.listen),
        dir: array.dir.clone(),
        iops: array.iops,
        operation_bytes: array.operation_bytes,
        write_early: array.write_early,
        latency: array.latency,
        credentials,
    })? {}
}
