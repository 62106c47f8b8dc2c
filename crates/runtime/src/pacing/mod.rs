//! How a data thread spends its time: whether it polls or sleeps, when it does background work, and
//! when it needs another thread.

mod background;
mod load;
mod polling;
mod precedence;
pub mod scheduler;

pub use self::background::BackgroundShare;
pub use self::load::{Load, SPARE_STAYS};
pub use self::polling::{Activity, Linger, Poller};
pub use self::precedence::Precedence;
