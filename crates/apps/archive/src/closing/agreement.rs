//! `settlement.toml`: when the banks' days end, and between which accounts they settle.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;

use jiff::Timestamp;
use jiff::civil::Time;
use jiff::tz::TimeZone;
use serde::Deserialize;
use tidewater_net::versioned_toml;

use crate::Day;

/// What the banks have agreed. The default ends each day at midnight in UTC, and declares no account.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Agreement {
    /// The time at which a day ends, as `17:00`. Midnight is the one at the day's end.
    cut_off: Option<String>,
    /// The zone of that time, as `Europe/London`.
    time_zone: Option<String>,
    /// The days that end at another moment, as `2027-12-24T12:00Z`.
    days: BTreeMap<Day, String>,
    /// Each ledger's settlement account, as `london/5`.
    pub accounts: Vec<String>,
}

impl Agreement {
    /// The file's name in a network's folder.
    pub const FILE: &str = "settlement.toml";

    /// Reads the file at `path`, if there is one.
    pub fn load(path: &Path) -> io::Result<Self> {
        match versioned_toml::load(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            loaded => loaded,
        }
    }

    /// From the cut-off of the day before to that of `day`, in Unix milliseconds.
    pub fn period(&self, day: Day) -> Result<Range<u64>, String> {
        // If any day ended before it began, its neighbours would share some payments.
        let next = |it: &Day| Day::of(it.period().end);
        let changed = self.days.keys().flat_map(|it| [*it, next(it)]);
        changed.map(|it| self.own_period(it)).try_for_each(|it| it.map(drop))?;
        self.own_period(day)
    }

    fn own_period(&self, day: Day) -> Result<Range<u64>, String> {
        let previous = Day::of(day.period().start.saturating_sub(1));
        let (start, end) = (self.end_of(previous)?, self.end_of(day)?);
        (start <= end)
            .then_some(start..end)
            .ok_or(format!("{day} would end before {previous} does"))
    }

    fn end_of(&self, day: Day) -> Result<u64, String> {
        let end = match self.days.get(&day) {
            Some(moment) => moment.parse::<Timestamp>(),
            None => self.usual_end_of(day),
        };
        let end = end.map_err(|why| format!("the cut-off of {day} is invalid: {why}"))?;
        Ok(end.as_millisecond().try_into().unwrap_or(0))
    }

    fn usual_end_of(&self, day: Day) -> Result<Timestamp, jiff::Error> {
        let zone = self.time_zone.as_deref().map_or(Ok(TimeZone::UTC), TimeZone::get)?;
        // A time of day would parse with an offset too, and ignore it.
        let time = self.cut_off.as_deref().map(|it| Time::strptime("%H:%M", it)).transpose()?;
        let (date, time) =
            (day.to_string().parse::<jiff::civil::Date>()?, time.unwrap_or_default());
        let date = if time == Time::midnight() { date.tomorrow()? } else { date };
        zone.to_timestamp(date.to_datetime(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timestamp;

    fn period(file: &str, day: &str) -> Result<[String; 2], String> {
        let period = versioned_toml::from_str::<Agreement>(file).unwrap().period(day.parse()?)?;
        Ok([period.start, period.end].map(|it| timestamp(it).replace(":00.000Z", "")))
    }

    #[test]
    fn each_day_begins_where_the_one_before_has_ended() {
        assert_eq!(period("", "2027-01-31").unwrap(), ["2027-01-31T00:00", "2027-02-01T00:00"]);
        let london = "cut_off = '17:00'\ntime_zone = 'Europe/London'\n\
            [days]\n2027-12-24 = '2027-12-24T13:00+01:00'";
        let of = |day| period(london, day).unwrap();
        assert_eq!(of("2027-03-28"), ["2027-03-27T17:00", "2027-03-28T16:00"]);
        assert_eq!(of("2027-12-24"), ["2027-12-23T17:00", "2027-12-24T12:00"]);
        assert_eq!(of("2027-12-25"), ["2027-12-24T12:00", "2027-12-25T17:00"]);
    }

    #[test]
    fn no_time_is_guessed_and_no_two_days_overlap() {
        let invalid = [
            "cut_off = '17:00+01:00'",
            "cut_off = '5pm'",
            "time_zone = 'London'",
            "days = { 2027-12-24 = '2027-12-24T12:00' }",
            "days = { 2027-12-24 = '2027-12-28T12:00Z' }",
            "days = { 2027-12-24 = '2027-12-20T12:00Z' }",
        ];
        for file in invalid {
            assert!(period(file, "2027-01-31").is_err(), "{file}");
        }
    }
}
