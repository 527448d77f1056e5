//! The transfers that fund the accounts of a ledger that joins.
//!
//! Its accounts open empty, since value that it made for itself would break conservation. The
//! schedule is known in advance, so only the accounts that will send are funded.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_ledger_state::{AccountId, Payload, SendRequest};
use tidewater_protocol::LedgerId;

use super::compose::{LARGEST_AMOUNT, batch, funded_asset};
use super::{Options, Schedule};
use crate::scenario::Scenario;

/// One transfer to each account of `ledger` that sends in this load, of the most that it can spend.
pub fn funding(
    scenario: &Scenario,
    options: &Options,
    ledger: LedgerId,
    assets: usize,
) -> Vec<SendRequest> {
    let mut needs = BTreeMap::<u64, u64>::new();
    for planned in Schedule::new(scenario, options).filter(|it| it.source == ledger.0) {
        let messages = batch(&scenario.phases[planned.phase].traffic);
        *needs.entry(planned.account).or_default() += LARGEST_AMOUNT * u64::from(messages);
    }
    let transfer = |(account, amount): (u64, u64)| SendRequest {
        destination: ledger,
        to: AccountId(account).address(),
        expires_ms: None,
        payload: Payload::Transfer {
            asset: funded_asset(account, assets),
            amount: amount.into(),
            reference: Bytes::new(),
        },
    };
    needs.into_iter().map(transfer).collect()
}
