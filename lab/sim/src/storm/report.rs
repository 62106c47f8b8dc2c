//! What a storm measured.

use std::fmt;

use serde::Serialize;

use super::Storm;
use super::fleet::Scale;
use crate::Totals;

/// The result of a storm that kept every promise.
#[derive(Debug, Serialize)]
pub struct Report {
    pub(super) storm: Storm,
    pub(super) hosts: usize,
    pub(super) disks: usize,
    pub(super) scale: Scale,
    pub(super) seed: u64,
    figures: Vec<Figure>,
    pub(super) samples: Vec<Sample>,
    pub(super) totals: Totals,
}

#[derive(Debug, Serialize)]
struct Figure {
    name: &'static str,
    value: f64,
    goal: Option<Goal>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Goal {
    AtMost(f64),
    AtLeast(f64),
}

/// The fleet at one moment. Sizes and guests' rates are given as they would be at full size.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Sample {
    pub seconds: f64,
    /// How long it would have taken to get here at full size.
    pub full_size_seconds: f64,
    pub writes_per_host_second: f64,
    pub array_busy_percent: f64,
    pub registry_writes_per_second: f64,
    pub dirty_gb_per_host: f64,
    pub underprotected_gb: f64,
    pub mean_full_percent: f64,
    pub most_full_percent: f64,
}

impl Figure {
    fn is_missed(&self) -> bool {
        !match self.goal {
            Some(Goal::AtMost(limit)) => self.value <= limit,
            Some(Goal::AtLeast(limit)) => self.value >= limit,
            None => true,
        }
    }
}

impl Report {
    pub(super) fn new(storm: Storm, hosts: usize, disks: usize, scale: Scale, seed: u64) -> Self {
        let (figures, samples, totals) = Default::default();
        Self { storm, hosts, disks, scale, seed, figures, samples, totals }
    }

    pub(super) fn note(&mut self, name: &'static str, value: f64) {
        self.figures.push(Figure { name, value, goal: None });
    }

    pub(super) fn judge(&mut self, name: &'static str, value: f64, goal: Goal) {
        self.figures.push(Figure { name, value, goal: Some(goal) });
    }

    pub(super) fn highest(&self, of: impl Fn(&Sample) -> f64) -> f64 {
        self.samples.iter().map(of).fold(0.0, f64::max)
    }

    /// Works out the samples' times at full size after a death, and returns the last.
    ///
    /// Noticing a death and taking disks over, which end at `adopted`, take as long at any size.
    /// Copying takes longer, and the owners that live do some of it meanwhile. Such a stretch
    /// counts both ways, which errs high.
    pub(super) fn stretch_copying(&mut self, adopted: f64) -> f64 {
        let (haste, mut so_far) = (self.scale.haste(), 0.0);
        let mut last = self.samples[0];
        for sample in &mut self.samples {
            let is_waiting = sample.seconds <= adopted;
            let is_copying = !is_waiting || sample.underprotected_gb < last.underprotected_gb;
            let factor = f64::from(is_waiting) + haste * f64::from(is_copying);
            so_far += (sample.seconds - last.seconds) * factor;
            sample.full_size_seconds = so_far;
            last = *sample;
        }
        so_far
    }

    pub(super) fn title(&self) -> String {
        let Self { storm, hosts, disks, scale: Scale { shrink, slow }, .. } = self;
        format!(
            "{storm:?}, simulated: {hosts} hosts, {disks} disks, sizes ÷ {shrink}, rates ÷ {slow}"
        )
    }

    /// The figure of this name, if the storm has one.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures.iter().find(|it| it.name == name).map(|it| it.value)
    }

    /// The names of the figures that missed their goals.
    pub fn misses(&self) -> Vec<&'static str> {
        self.figures.iter().filter(|it| it.is_missed()).map(|it| it.name).collect()
    }
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}", self.title(), self.seed)?;
        for figure @ Figure { name, value, goal } in &self.figures {
            let decimals = if value.fract() == 0.0 || *value >= 100.0 { 0 } else { 2 };
            write!(f, "  {name:<62}{value:>10.decimals$}")?;
            let verdict = if figure.is_missed() { "MISSED" } else { "met" };
            match goal {
                Some(Goal::AtMost(limit)) => writeln!(f, "  {verdict}: at most {limit}")?,
                Some(Goal::AtLeast(limit)) => writeln!(f, "  {verdict}: at least {limit}")?,
                None => writeln!(f)?,
            }
        }
        let requests = self.totals.requests;
        writeln!(f, "Every promise held over {requests} requests, and everything drained.")
    }
}
