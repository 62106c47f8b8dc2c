//! Sizes and times as an operator writes them: `64M`, `4G`, `20us`.

use std::time::Duration;

/// The text is not a size or a time.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadQuantity {
    #[error("{0:?} is not a size: write bytes, or a whole number with K, M, G or T, as in 64M")]
    Size(String),
    #[error("{0:?} is not a time: write a number with a unit, as in 20us, 4ms or 30s")]
    Time(String),
}

const PREFIXES: [&str; 6] = ["", "K", "M", "G", "T", "P"];

/// Reads a size in bytes. `4G`, `4g`, `4GB` and `4GiB` all mean 4 × 2³⁰.
pub fn parse_size(text: &str) -> Result<u64, BadQuantity> {
    let upper = text.trim().to_ascii_uppercase();
    let (digits, unit) = upper.split_at(upper.bytes().take_while(u8::is_ascii_digit).count());
    let unit = unit.trim_start();
    let prefix = unit.strip_suffix("IB").or(unit.strip_suffix('B')).unwrap_or(unit);
    let power = PREFIXES.iter().position(|known| *known == prefix);
    (digits.parse::<u64>().ok().zip(power))
        .and_then(|(count, power)| count.checked_mul(1 << (10 * power)))
        .ok_or_else(|| BadQuantity::Size(text.to_owned()))
}

/// Reads a span of time. A bare number counts seconds.
pub fn parse_duration(text: &str) -> Result<Duration, BadQuantity> {
    let span = match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    span.ok_or_else(|| BadQuantity::Time(text.to_owned()))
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

/// Reads a size in a config file, where it may be a number of bytes or text with a unit.
pub(crate) fn deserialize_size<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<Option<u64>, D::Error> {
    #[derive(serde::Deserialize)]
    #[serde(untagged, expecting = "write a size as bytes, or as text like \"64M\"")]
    enum Written {
        Bytes(u64),
        Text(String),
    }
    match serde::Deserialize::deserialize(from)? {
        Written::Bytes(bytes) => Ok(Some(bytes)),
        Written::Text(text) => parse_size(&text).map(Some).map_err(serde::de::Error::custom),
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
    fn sizes_are_binary_however_they_are_spelled() {
        for text in ["4G", "4g", "4GB", "4GiB", "4096M", "4294967296"] {
            assert_eq!(parse_size(text).unwrap(), 4 << 30, "{text}");
        }
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        for text in ["", "G", "-1", "4X", "1.5G", "99999999P", "4é"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
        for text in ["", "-1", "inf", "NaN", "soon"] {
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
