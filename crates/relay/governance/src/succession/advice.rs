//! Advice to a peer's governors on each claim that their closing has made.
//!
//! The sums come out right whatever they decide. The advice keeps true whatever receipt the ended ledger
//! may have signed, as far as anybody can still tell.

use std::collections::BTreeSet;

use serde::Serialize;
use tidewater_host::limits::{Cause, Claim};
use tidewater_protocol::{AccountAddress, Sequence};

use super::records::LaneEnd;

/// What to do with one open claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advice {
    /// The claim's number.
    pub claim: u64,
    /// The reason, which also says whether to pay it.
    pub reason: Reason,
}

/// Why a claim is to be paid or dismissed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The ended ledger has credited the transfer.
    Delivered,
    /// It may have credited the transfer, and its successor will.
    WillBeCredited,
    /// One of the two has a recovery that the other lacks, so its number tells nothing. If the ended
    /// ledger had not credited it, the successor's suspense account gets it.
    InDoubt,
    /// It has refused the transfer, or has sent a refund that the peer could not credit.
    Refused,
    /// Its copy has no such recipient, or the transfer has been pruned.
    NoRecipient,
    /// The transfer has expired, and nothing shows that it was applied.
    Expired,
}

impl Advice {
    /// Whether to pay the claim, or else to dismiss it.
    pub fn is_to_pay(&self) -> bool {
        !matches!(self.reason, Reason::Delivered | Reason::WillBeCredited | Reason::InDoubt)
    }
}

/// The advice on each open claim of `peer`, at the time `now_ms`.
pub(super) fn advise(
    copy: &LaneEnd,
    peer: &LaneEnd,
    has_account: impl Fn(&AccountAddress) -> bool,
    now_ms: u64,
) -> Vec<Advice> {
    let refused = BTreeSet::from_iter(copy.payments.values().filter_map(|it| it.refund_of));
    let of_transfer = |transfer: Sequence| match peer.payments.get(&transfer) {
        _ if !copy.shares_numbers(peer) => Reason::InDoubt,
        _ if refused.contains(&transfer) => Reason::Refused,
        _ if transfer < copy.applied.max(peer.outcomes.decided) => Reason::Delivered,
        Some(it) if has_account(&it.to) => {
            let has_expired = it.expires_ms.is_some_and(|last| last < now_ms);
            match has_expired && transfer >= peer.acknowledged {
                true => Reason::Expired,
                false => Reason::WillBeCredited,
            }
        }
        _ => Reason::NoRecipient,
    };
    let advice = |(claim, Claim { cause, .. }): &(u64, Claim)| match *cause {
        Cause::Closed(transfer) => Advice { claim: *claim, reason: of_transfer(transfer) },
        _ => Advice { claim: *claim, reason: Reason::Refused },
    };
    peer.claims.iter().map(advice).collect()
}
