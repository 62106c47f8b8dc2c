//! A check that a command's writes are still wanted, made once its session exists.
//!
//! A check before the login proves nothing if the command is then paused: an owner can come, and the LUN
//! can lose that owner's reservation. After the login, that reservation stops the session's writes, and
//! the session is ended before the LUN is given back.

use futures_util::future::join;
use tandem_log::HostId;
use tokio::sync::oneshot;

/// Asks the caller, who may be on another thread.
pub(crate) struct Recheck {
    /// The name under which the disk's entry lists the command. Its session must be one of that name's.
    pub listed_as: HostId,
    ask: oneshot::Sender<oneshot::Sender<bool>>,
}

impl Recheck {
    pub async fn passes(self) -> bool {
        let (answer, answered) = oneshot::channel();
        self.ask.send(answer).is_ok() && answered.await == Ok(true)
    }
}

/// Does `work`. Only if that asks is `is_wanted` run.
pub(crate) async fn with_recheck<F: Future>(
    listed_as: HostId,
    is_wanted: impl Future<Output = bool>,
    work: impl FnOnce(Recheck) -> F,
) -> F::Output {
    let (ask, asked) = oneshot::channel::<oneshot::Sender<bool>>();
    let answer = async {
        if let Ok(answer) = asked.await {
            let _ = answer.send(is_wanted.await);
        }
    };
    join(work(Recheck { listed_as, ask }), answer).await.0
}
