//! Reads and prints days and times, which are always in UTC.

use std::ops::Range;

use jiff::Timestamp;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// A time in Unix milliseconds, as `2027-01-10T09:15:02.120Z`. A ledger can sign any number, so one
/// beyond the year 9999 is printed as it is.
pub fn timestamp(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    time.map_or_else(|| format!("{time_ms} ms after 1970"), |it| format!("{it:.3}"))
}

/// Parses a day such as `2027-01-10` into its Unix milliseconds.
pub fn day(text: &str) -> Result<Range<u64>, &'static str> {
    let midnight = format!("{text}T00:00:00Z").parse::<Timestamp>().ok();
    let start = midnight.and_then(|it| u64::try_from(it.as_millisecond()).ok());
    start.map(|it| it..it + DAY_MS).ok_or("expected a day in UTC, like 2027-01-31")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_runs_from_its_midnight_to_the_next_and_no_other_form_is_guessed() {
        let leap_day = day("2028-02-29").unwrap();
        let ends = [leap_day.start, leap_day.end - 1].map(timestamp);
        assert_eq!(ends, ["2028-02-29T00:00:00.000Z", "2028-02-29T23:59:59.999Z"]);
        assert!(["2027-02-29", "01/02/2027", "1.2.2027", ""].iter().all(|it| day(it).is_err()));
        assert_eq!(timestamp(u64::MAX), "18446744073709551615 ms after 1970");
    }
}
