//! Whether this host could serve a guest that migrates here. Its first request waits for the volume.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_protocol::Volume;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{Daemon, Problem, ProblemCode};

const PATIENCE: Duration = Duration::from_secs(5);
/// The caller asks again at once, and each try is a login.
pub(super) const PAUSE: Duration = Duration::from_millis(500);

/// Checks one volume of each portal or pool, since a login for each of a dead host's disks would delay them all.
#[derive(Default)]
pub(super) struct PathChecks(Mutex<BTreeMap<String, Result<(), Problem>>>);

impl PathChecks {
    pub async fn check(&self, daemon: &Daemon, volume: &Volume) -> Result<(), Problem> {
        let array: String = volume.uri.split_inclusive('/').take(3).collect();
        let mut known = self.0.lock().await;
        if !known.contains_key(&array) {
            known.insert(array.clone(), daemon.check_path_to(volume).await);
        }
        known[&array].clone()
    }
}

impl Daemon {
    pub(super) fn array(&self) -> ArrayAdmin {
        ArrayAdmin::new(ClientOptions {
            credentials: self.credentials.clone(),
            ..ClientOptions::default()
        })
    }

    /// Logs in to the volume, and changes nothing.
    pub(super) async fn check_path_to(&self, volume: &Volume) -> Result<(), Problem> {
        let inspect = async {
            let uri = volume.uri.parse().map_err(|_| "its address cannot be read".to_owned())?;
            self.array().inspect(&uri).await.map_err(|error| error.to_string())
        };
        let why = match timeout(PATIENCE, inspect).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(why)) => why,
            Err(_) => "the array does not answer".into(),
        };
        sleep(PAUSE).await;
        let message = format!(
            "it cannot reach the disk's volume, so a guest would stop as it arrived ({why}): mend \
             its path to the array, or choose another host"
        );
        Err(Problem::new(ProblemCode::NoPath, message))
    }
}
