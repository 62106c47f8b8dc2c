//! How a data thread spends its time: whether it polls or sleeps, and when it does background work.

mod polling;
mod precedence;
pub mod quota;
pub mod scheduler;
mod strain;

pub use self::polling::{Activity, Linger, Poller};
pub use self::precedence::Precedence;
pub use self::strain::Strain;
