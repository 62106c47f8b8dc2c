//! How unevenly the load falls on hosts and on disks.

pub const BUSIEST_HOST: f64 = 1.5;
const BUSIEST_TENTH_OF_DISKS: f64 = 0.4;

/// Each host's load as a multiple of the mean, falling evenly from the busiest.
pub fn hosts(count: usize) -> Vec<f64> {
    if count == 1 {
        return vec![1.0];
    }
    let step = 2.0 * (BUSIEST_HOST - 1.0) / (count - 1) as f64;
    (0..count).map(|rank| BUSIEST_HOST - step * rank as f64).collect()
}

/// Each disk's share of its host's load, busiest first: a power law, as steep as it must be to
/// give the busiest tenth their share.
pub fn disks(count: usize) -> Vec<f64> {
    let shares = |exponent: f64| {
        let weights = (1..=count).map(move |rank| (rank as f64).powf(-exponent));
        let total: f64 = weights.clone().sum();
        weights.map(move |weight| weight / total)
    };
    let tenth = ((count + 5) / 10).max(1);
    let (mut flat, mut steep) = (0.0, 4.0);
    for _ in 0..20 {
        let middle = (flat + steep) / 2.0;
        if shares(middle).take(tenth).sum::<f64>() < BUSIEST_TENTH_OF_DISKS {
            flat = middle;
        } else {
            steep = middle;
        }
    }
    shares(flat).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_host_has_one_and_a_half_times_the_mean() {
        assert_eq!(hosts(3), [1.5, 1.0, 0.5]);
        assert!((hosts(240).iter().sum::<f64>() - 240.0).abs() < 1e-6);
    }

    #[test]
    fn the_busiest_tenth_of_disks_makes_two_fifths_of_the_writes() {
        assert!((disks(21)[..2].iter().sum::<f64>() - 0.4).abs() < 0.001);
        assert!((disks(21).iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert_eq!(disks(1), [1.0]);
    }
}
