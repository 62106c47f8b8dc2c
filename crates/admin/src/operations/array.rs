//! Calling the array.

use std::time::Duration;

use tandem_array::{AdminError, ArrayAdmin, ClientOptions};
use tokio::time::sleep;

use super::{Operator, POLL};
use crate::Error;
use crate::error::Result;

const LONGEST_ARRAY_PAUSE: Duration = Duration::from_secs(1);
/// How long a command that can do without the array waits for it.
pub(super) const ARRAY_LAST_CALL: Duration = Duration::from_secs(5);

impl Operator {
    /// Repeats a call to the array until it is answered.
    pub(super) async fn ask_array<T, F>(&self, call: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, AdminError>>,
    {
        let (mut pause, before) = (POLL, self.progress.borrow().clone());
        if before.waiting == super::FIRST_WAIT {
            self.note("the array has not answered");
        }
        loop {
            match call().await {
                Err(error @ AdminError::Unreachable { .. }) => self.note(error),
                result => {
                    self.progress.send_replace(before);
                    return result.map_err(Error::Volume);
                }
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_ARRAY_PAUSE);
        }
    }

    pub(super) fn array(&self) -> ArrayAdmin {
        let credentials = self.credentials.clone();
        ArrayAdmin::new(ClientOptions { credentials, ..ClientOptions::default() })
    }
}
