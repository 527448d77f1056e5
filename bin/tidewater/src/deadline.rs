//! The `--deadline` flag: the last block time at which a transaction can take effect.

use std::time::{Duration, SystemTime};

use crate::connection::seconds;

#[derive(Clone, Copy)]
pub enum Deadline {
    /// A duration from now.
    After(Duration),
    /// A Unix time in milliseconds.
    At(u64),
}

impl Deadline {
    /// Parses `SECONDS` or `@UNIX_MS`.
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        let deadline = match text.strip_prefix('@') {
            Some(time_ms) => time_ms.parse().ok().map(Self::At),
            None => seconds(text).ok().map(Self::After),
        };
        deadline.ok_or("expected a number of seconds, or @ and a time in Unix milliseconds")
    }

    /// The deadline in Unix milliseconds, on a ledger whose newest block has the time `tip_ms`. If
    /// this machine's clock is behind that block, the block's time is used as "now".
    pub fn unix_ms(self, tip_ms: u64) -> u64 {
        match self {
            Self::At(time_ms) => time_ms,
            Self::After(span) => {
                let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let now = clock.max(Duration::from_millis(tip_ms));
                now.saturating_add(span).as_millis().try_into().unwrap_or(u64::MAX)
            }
        }
    }
}
