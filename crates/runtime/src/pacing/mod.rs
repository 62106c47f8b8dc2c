//! How a data thread spends its time: whether it polls or sleeps, when it does background work,
//! and how busy it is.

mod load;
mod lulls;
mod polling;
pub mod scheduler;

pub use self::load::Load;
pub use self::lulls::Lulls;
pub use self::polling::Poller;
