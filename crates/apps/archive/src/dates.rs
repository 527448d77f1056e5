//! Reads and prints days and times, which are always in UTC.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater_protocol::canonical;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// A time in Unix milliseconds, as `2027-01-10T09:15:02.120Z`. A ledger can sign any number, so one
/// beyond the year 9999 is printed as it is.
pub fn timestamp(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    time.map_or_else(|| format!("{time_ms} ms after 1970"), |it| format!("{it:.3}"))
}

/// A day in UTC, written `2027-01-31`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day {
    since_1970: u64,
}

canonical!(struct Day { since_1970 });

impl Day {
    /// The day of a time in Unix milliseconds.
    pub fn of(time_ms: u64) -> Self {
        Self { since_1970: time_ms / DAY_MS }
    }

    /// Its Unix milliseconds.
    pub fn period(self) -> Range<u64> {
        let start = self.since_1970.saturating_mul(DAY_MS);
        start..start.saturating_add(DAY_MS)
    }

    /// The period from the `first` day to the `last`, of which either may be open. `None` if the last
    /// is before the first.
    pub fn between(first: Option<Self>, last: Option<Self>) -> Option<Range<u64>> {
        let start = first.map_or(0, |it| it.period().start);
        Some(start..last.map_or(u64::MAX, |it| it.period().end)).filter(|it| !it.is_empty())
    }
}

impl FromStr for Day {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let midnight = format!("{text}T00:00:00Z").parse::<Timestamp>().ok();
        let day = midnight.and_then(|it| u64::try_from(it.as_millisecond()).ok()).map(Self::of);
        day.filter(|it| it.to_string() == text).ok_or("expected a day in UTC, like 2027-01-31")
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(timestamp(self.period().start).trim_end_matches("T00:00:00.000Z"))
    }
}

impl Serialize for Day {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Day {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_runs_from_its_midnight_to_the_next_and_no_other_form_is_guessed() {
        let leap_day = "2028-02-29".parse::<Day>().unwrap().period();
        let ends = [leap_day.start, leap_day.end - 1].map(timestamp);
        assert_eq!(ends, ["2028-02-29T00:00:00.000Z", "2028-02-29T23:59:59.999Z"]);
        for text in ["2027-02-29", "01/02/2027", "1.2.2027", "20270102", "1969-12-31", ""] {
            assert!(text.parse::<Day>().is_err(), "{text}");
        }
        assert_eq!(timestamp(u64::MAX), "18446744073709551615 ms after 1970");
    }
}
