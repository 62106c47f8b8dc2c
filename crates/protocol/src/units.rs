//! Sizes and times as an operator writes them: `64M`, `1.5G`, `20us`.

use std::time::Duration;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

/// The text is not a size or a time, or could mean two.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadQuantity {
    #[error("{0:?} is not a size: write bytes, or a number with K, M, G or T, as in 64M or 1.5G")]
    Size(String),
    #[error("{0:?} has a sign, and a size is never relative: write the whole size")]
    Relative(String),
    #[error("{text:?} can mean two sizes, and a disk's must be exact: write {binary} or {decimal}")]
    UnclearSize { text: String, binary: String, decimal: u64 },
    #[error("{0:?} is not a time: write a number with a unit, as in \"20us\", \"4ms\" or \"30s\"")]
    Time(String),
    #[error("{0:?} would count months: write `m` for minutes, or `ms` for milliseconds")]
    Months(String),
}

const PREFIXES: [&str; 6] = ["", "K", "M", "G", "T", "P"];

/// Reads a size, rounded down to bytes. `4G`, `4g` and `4GiB` mean 4 × 2³⁰, and `4GB` means 4 × 10⁹.
pub fn parse_size(text: &str) -> Result<u64, BadQuantity> {
    let upper = text.trim().to_ascii_uppercase();
    // Other tools add `+20G` to the present size. A command that did so could not be repeated safely.
    if upper.starts_with(['+', '-']) {
        return Err(BadQuantity::Relative(text.to_owned()));
    }
    let (number, unit) = upper.split_at(upper.trim_end_matches(char::is_alphabetic).len());
    let (prefix, base) = match unit.strip_suffix("IB").or(unit.strip_suffix('I')) {
        Some(prefix) => (prefix, 1024),
        None => unit.strip_suffix('B').map_or((unit, 1024u128), |prefix| (prefix, 1000)),
    };
    let (whole, fraction) = number.trim_end().split_once('.').unwrap_or((number.trim_end(), ""));
    let bytes = || {
        let power = PREFIXES.iter().position(|known| *known == prefix)?;
        // A fraction of a byte is a forgotten unit, or a mark between thousands.
        (power > 0 || fraction.is_empty()).then_some(())?;
        let digits = format!("{whole}{fraction}");
        let scaled: u128 = digits.parse().ok().filter(|_| !digits.starts_with('+'))?;
        let scale = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        (scaled.checked_mul(base.pow(power as u32))? / scale).try_into().ok()
    };
    bytes().ok_or_else(|| BadQuantity::Size(text.to_owned()))
}

/// Reads the size of a disk. Arrays disagree about `GB`, and too small a size cuts a guest's data
/// short, so such a unit is refused.
pub fn parse_disk_size(text: &str) -> Result<u64, BadQuantity> {
    let (bytes, binary) = (parse_size(text)?, text.trim().trim_end_matches(['B', 'b']));
    if parse_size(binary)? != bytes {
        let (text, binary) = (text.to_owned(), binary.replace(' ', ""));
        return Err(BadQuantity::UnclearSize { text, binary, decimal: bytes });
    }
    Ok(bytes)
}

/// Reads a span of time. A bare number counts seconds.
pub fn parse_duration(text: &str) -> Result<Duration, BadQuantity> {
    match text.parse::<f64>().map(Duration::try_from_secs_f64) {
        Ok(span) => span.map_err(|_| BadQuantity::Time(text.to_owned())),
        Err(_) => parse_duration_with_unit(text),
    }
}

fn parse_duration_with_unit(text: &str) -> Result<Duration, BadQuantity> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err(BadQuantity::Months(text.to_owned()));
    }
    humantime::parse_duration(text).map_err(|_| BadQuantity::Time(text.to_owned()))
}

/// Writes a size for people to read, rounded to one decimal place.
pub fn format_size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() as usize / 10).min(PREFIXES.len() - 1);
    let unit = 1u64 << (10 * power);
    let places = usize::from(!bytes.is_multiple_of(unit));
    format!("{:.places$}{}", bytes as f64 / unit as f64, PREFIXES[power])
}

/// Writes a time for people to read, with two or three figures: `85us`, `1.2ms`, `45s`, `3h20m`.
pub fn format_seconds(seconds: f64) -> String {
    let figures = |value: f64, unit| format!("{value:.*}{unit}", usize::from(value < 9.95));
    let whole = seconds.round() as u64;
    match seconds {
        0.0 => "0s".into(),
        ..0.000_999_5 => format!("{:.0}us", seconds * 1e6),
        ..0.999_5 => figures(seconds * 1e3, "ms"),
        ..99.5 => figures(seconds, "s"),
        ..3599.5 => format!("{}m{:02}s", whole / 60, whole % 60),
        ..172_799.5 => format!("{}h{:02}m", whole / 3600, whole % 3600 / 60),
        _ => format!("{}d{:02}h", whole / 86_400, whole % 86_400 / 3600),
    }
}

/// The soonest and the latest time of a forecast agree if they are within this factor. Their geometric mean
/// can then be 1.66 from either end. But each end has every margin against it at once, and in 373 simulated
/// readings with ends within a factor of 3, the mean was 0.71 to 1.44 times the truth.
pub const FORECASTS_AGREE: f64 = 2.75;

/// A time that lies between two others: one figure if they agree, and otherwise `10s-45s` or `>10s`.
pub fn format_forecast(soonest: f64, latest: Option<f64>) -> String {
    match latest {
        _ if soonest == 0.0 => format_seconds(0.0),
        Some(latest) if latest <= soonest * FORECASTS_AGREE => {
            format_seconds((soonest * latest).sqrt())
        }
        Some(latest) => format!("{}-{}", format_seconds(soonest), format_seconds(latest)),
        None => format!(">{}", format_seconds(soonest)),
    }
}

/// A value in a config file.
#[derive(Deserialize)]
#[serde(untagged, expecting = "write a whole number, or a number and its unit in quotes")]
enum Written {
    Number(u64),
    Text(String),
}

impl Written {
    fn text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Ok(match Self::deserialize(from)? {
            Self::Number(number) => number.to_string(),
            Self::Text(text) => text,
        })
    }
}

/// Reads a size in a config file, where it may be a number of bytes or text with a unit.
pub fn deserialize_size<'de, D: Deserializer<'de>, T: From<u64>>(from: D) -> Result<T, D::Error> {
    parse_size(&Written::text(from)?).map(T::from).map_err(D::Error::custom)
}

/// A time in a config file, for `#[serde(with)]`. Settings range from microseconds to hours, so it needs its unit.
pub mod time {
    pub use humantime_serde::serialize;

    use super::*;

    /// Reads one.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        parse_duration_with_unit(&Written::text(from)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_keeps_two_figures_at_every_scale() {
        let seconds = [0.0, 85e-6, 0.000_999_9, 0.025, 1.25, 99.7, 12_000.0, 250_000.0];
        let written = ["0s", "85us", "1.0ms", "25ms", "1.2s", "1m40s", "3h20m", "2d21h"];
        assert_eq!(seconds.map(format_seconds), written);
    }

    #[test]
    fn sizes_are_binary_unless_their_unit_is_decimal() {
        for text in ["4G", "4g", "4Gi", " 4 GiB ", "4.0G", "4096M", "4294967296"] {
            assert_eq!(parse_size(text).unwrap(), 4 << 30, "{text}");
            assert_eq!(parse_disk_size(text).unwrap(), 4 << 30, "{text}");
        }
        let sizes = ["1.5G", "3.84T", "3.84TB", "2GB", "512B"].map(|it| parse_size(it).unwrap());
        assert_eq!(sizes, [3 << 29, 4_222_124_650_659, 3_840_000_000_000, 2_000_000_000, 512]);
    }

    #[test]
    fn a_disks_size_with_a_decimal_unit_is_refused_with_both_meanings() {
        let refusal = parse_disk_size("2 GB").unwrap_err().to_string();
        assert!(refusal.ends_with("write 2G or 2000000000"), "{refusal}");
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        for text in
            ["", "G", "-1", "+20G", " +1", ".+5G", "4X", "1,5G", "1.5", "1.2.3G", "99999999P", "4é"]
        {
            assert!(parse_size(text).is_err(), "{text}");
        }
        for text in ["", "-1", "inf", "NaN", "soon", "1M", "1h 30M"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }

    #[test]
    fn times_take_units_and_default_to_seconds() {
        assert_eq!(parse_duration("20us").unwrap(), Duration::from_micros(20));
        assert_eq!(parse_duration("0").unwrap(), Duration::ZERO);
        assert_eq!(parse_duration("30").unwrap(), Duration::from_secs(30));
    }

    #[test]
    fn sizes_are_shown_in_their_largest_unit() {
        assert_eq!([0, 512, 1536, 4 << 30].map(format_size), ["0", "512", "1.5K", "4G"]);
    }
}
