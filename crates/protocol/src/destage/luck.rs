//! How far a real host may differ from the scale model, for the worse and for the better.
//!
//! If destage frees nearly as much as guests write, a few percent decide whether flash fills in minutes or
//! never. So a forecast runs the model with bad luck and with good, and gives both times. The figures here
//! were fitted to simulated loads: see journal/bugs/forecasts-are-far-off.md.

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Luck {
    Bad,
    Good,
}

impl Luck {
    /// What the array takes, if this rate was measured.
    pub fn array_writes_per_second(self, measured: f64) -> f64 {
        measured / self.worse_by(1.05)
    }

    /// How many of the model's array writes a real one is worth, if the part `overwritten` of what guests
    /// log is soon overwritten. Some blocks are then busier than others, in degrees that the model lacks.
    pub fn worth_of_a_write(self, overwritten: f64) -> f64 {
        match self {
            Self::Bad => 1.0 / (1.0 + 2.0 * overwritten),
            Self::Good => 1.0 + 3.0 * overwritten,
        }
    }

    /// The part of a log that counts as live. It decides whether the log is compacted.
    pub fn live_part(self, modelled: f64) -> f64 {
        modelled * self.worse_by(1.1)
    }

    /// The sectors that a write counts as cleaning, when that decides whether its data is logged again. On a
    /// sparse disk, logging again starts by chance and then keeps itself going.
    pub fn gain(self, sectors: u64) -> u64 {
        if self == Self::Bad { sectors } else { sectors.saturating_sub(1) }
    }

    /// How long the flash takes to fill. Guests' rates are known no better than the array's.
    pub fn seconds(self, modelled: f64) -> f64 {
        modelled / self.worse_by(1.05)
    }

    /// The share of the array that a disk gets, if its turns entitle it to `size` times the usual one. A short
    /// sweep has about a second's writes, and its disk loses its turns while it waits for the last of them.
    /// So the slower the array is, the more equal the shares can be.
    pub fn share(self, size: f64, array_writes_per_second: f64) -> f64 {
        match self {
            Self::Bad => size.powf(array_writes_per_second / (array_writes_per_second + 300.0)),
            Self::Good => size,
        }
    }

    /// The part of the flash that is held, once the model has freed the part `freed`. Real space comes back
    /// in lumps and waves, which may be ahead of the model's or behind them. The last has left the flash lower by `dip`.
    pub fn held(self, modelled: f64, freed: f64, dip: f64) -> f64 {
        match self {
            Self::Bad => modelled + freed.clamp(0.0, 0.06 + dip),
            Self::Good => modelled - 0.03 - freed.clamp(0.0, 0.08),
        }
    }

    fn worse_by(self, factor: f64) -> f64 {
        if self == Self::Bad { factor } else { factor.recip() }
    }
}
