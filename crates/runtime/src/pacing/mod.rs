//! How a data thread spends its time: whether it polls or sleeps, and when it does background work.

mod background;
mod polling;
mod precedence;
mod reads;
pub mod scheduler;

pub use self::background::BackgroundShare;
pub use self::polling::{Activity, Linger, Poller};
pub use self::precedence::Precedence;
pub use self::reads::ReadSteps;
