//! An account's address: its ledger and its number on that ledger, as in `2/17`.

use std::fmt;
use std::str::FromStr;

use tidewater_ledger_state::AccountId;
use tidewater_protocol::LedgerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub ledger: LedgerId,
    pub account: AccountId,
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(ledger, account): (&str, &str)| {
            Some(Self { ledger: LedgerId(ledger.parse().ok()?), account: account.parse().ok()? })
        };
        text.split_once('/').and_then(parse).ok_or("write an account as LEDGER/NUMBER, like 2/17")
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.ledger, self.account)
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
