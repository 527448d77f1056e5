//! Values that remember their position in the file, so that an error can name its line.

use std::{
    fmt::Display,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use toml::Spanned;

/// No time in a scenario is longer than thirty days.
const MAX_SECONDS: f64 = 30.0 * 86_400.0;

/// Why a file is not a scenario.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {problem}\n    {text}")]
pub struct ScenarioError {
    /// The line, counted from 1.
    pub line: usize,
    /// What stands there.
    pub text: String,
    /// What is wrong with it.
    pub problem: String,
}

/// An optional key.
pub(super) type Key<T> = Option<Spanned<T>>;

/// A mistake whose place is still a byte offset.
pub(super) struct SpannedError {
    offset: usize,
    problem: String,
}

impl SpannedError {
    pub(super) fn at(span: Range<usize>, problem: impl Display) -> Self {
        Self { offset: span.start, problem: problem.to_string() }
    }

    pub(super) fn within(self, file: &str) -> ScenarioError {
        let above = file.bytes().take(self.offset).filter(|&byte| byte == b'\n').count();
        let text = file.lines().nth(above).unwrap_or_default().trim().to_owned();
        ScenarioError { line: above + 1, text, problem: self.problem }
    }
}

impl From<toml::de::Error> for SpannedError {
    fn from(error: toml::de::Error) -> Self {
        Self::at(error.span().unwrap_or_default(), error.message().trim())
    }
}

/// The value, if it lies in `range`. NaN lies in none.
pub(super) fn bounded<T>(value: &Spanned<T>, range: RangeInclusive<T>) -> Result<T, SpannedError>
where
    T: Copy + PartialOrd + Display,
{
    let found = *value.get_ref();
    if range.contains(&found) {
        return Ok(found);
    }
    let (least, most) = range.into_inner();
    Err(SpannedError::at(value.span(), format!("{found} is not between {least} and {most}")))
}

/// The key's value, which must lie in `range`, or else `default`.
pub(super) fn or<T>(key: &Key<T>, default: T, range: RangeInclusive<T>) -> Result<T, SpannedError>
where
    T: Copy + PartialOrd + Display,
{
    key.as_ref().map_or(Ok(default), |value| bounded(value, range))
}

/// Whether a key is there, and true.
pub(super) fn is_set(key: &Key<bool>) -> bool {
    key.as_ref().is_some_and(|it| *it.get_ref())
}

/// A moment, in seconds from the start.
pub(super) fn moment(value: &Spanned<f64>) -> Result<Duration, SpannedError> {
    bounded(value, 0.0..=MAX_SECONDS).map(Duration::from_secs_f64)
}

/// A stretch of time, in seconds, that is not empty.
pub(super) fn stretch(value: &Spanned<f64>) -> Result<Duration, SpannedError> {
    bounded(value, 0.001..=MAX_SECONDS).map(Duration::from_secs_f64)
}

/// An optional [`stretch`].
pub(super) fn seconds(key: &Key<f64>) -> Result<Option<Duration>, SpannedError> {
    key.as_ref().map(stretch).transpose()
}
