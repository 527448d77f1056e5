//! Plans the orders that make and pay claims (limits.md, "Claims").

use std::ops::Range;

use anyhow::{Result, ensure};
use tidewater_host::limits::{Cause, Claim};
use tidewater_protocol::{AccountAddress, Era, LimitChange, Sequence, TreeHead};

/// What a ledger knows of an outbound lane that its governors are about to close.
pub struct ClosingLane {
    /// The messages whose outcomes it has kept.
    pub known: Range<Sequence>,
    /// Whether it has a settling certificate. A lane that is frozen or awaits an adoption has none.
    pub is_settling: bool,
    /// The destination's own headers have confirmed the messages before this one.
    pub confirmed: Sequence,
    /// An earlier order to close the lane has listed the messages before this one.
    pub listed: Sequence,
}

impl ClosingLane {
    /// The first message that is to become a claim: the `chosen` one, or else the first whose outcome is
    /// missing or in doubt (protocol.md, rule 8.5).
    pub fn first_claimed(&self, chosen: Option<Sequence>) -> Result<Sequence> {
        let (least, decided) = (self.known.start.max(self.listed), self.known.end);
        let most = least.max(decided).max(self.confirmed);
        // The certificates of a lane that has stopped may be forged, so only the peer's own headers count.
        let in_doubt = if self.is_settling { decided } else { decided.min(self.confirmed) };
        let first = chosen.unwrap_or(in_doubt.max(least));
        ensure!(
            (least..=most).contains(&first),
            "--from must be from {least} to {most}, so nothing was signed"
        );
        Ok(first)
    }
}

/// The order that pays `claim`, or a `part` of it, `to` an account. One that a restore has lost is paid only
/// its `lost_debt`.
pub fn plan_pay_out(
    number: u64,
    claim: &Claim,
    to: AccountAddress,
    part: Option<u128>,
    lost_debt: Option<u128>,
) -> Result<LimitChange> {
    let repayment = lost_debt.map(|it| it.min(claim.amount));
    let amount = part.or(repayment).unwrap_or(claim.amount);
    let is_repayment = repayment.is_some_and(|it| (1..=it).contains(&amount));
    ensure!(
        is_repayment || claim.is_settled_by(amount),
        "that amount cannot settle claim {number}"
    );
    Ok(LimitChange::PayOut { claim: number, asset: claim.asset, to, amount })
}

/// The era of the transfer that a claim with this `cause` concerns, if that is certain. The ledger records
/// only its `sequence`, which a restore by an earlier release may have given out again.
///
/// `starts` has the lane's head at the start of each later era that its source still has.
pub fn era_of_transfer(
    starts: &[(Era, TreeHead)],
    sequence: Sequence,
    cause: Cause,
) -> Option<Era> {
    let begun = starts.iter().rfind(|(_, head)| head.size <= sequence.0).map(|it| it.0);
    // A restore can abandon a whole era, and nothing shows which numbers that one has used.
    let has_every_era = (1..).zip(starts).all(|(era, it)| it.0 == Era(era));
    match cause {
        // The ledger's own history has the transfer.
        Cause::Earlier | Cause::Refund(_) | Cause::Closed(_) => Some(begun.unwrap_or_default()),
        // Only the first era can have been lost.
        Cause::LostRefund(_) => (has_every_era && starts.len() <= 1).then_some(Era(0)),
        // No later era can have used the number.
        Cause::Delivered(_) | Cause::InDoubt(_) | Cause::LostCredit(_) => {
            (has_every_era && begun.is_none()).then_some(Era(0))
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::AssetId;

    use super::*;

    #[test]
    fn a_lane_that_has_stopped_makes_claims_of_all_that_its_destination_has_not_confirmed() {
        let first = |is_settling, chosen: Option<u64>| {
            let (known, confirmed, listed) = (Sequence(2)..Sequence(9), Sequence(5), Sequence(0));
            let lane = ClosingLane { known, is_settling, confirmed, listed };
            lane.first_claimed(chosen.map(Sequence)).ok().map(|it| it.0)
        };
        assert_eq!([true, false].map(|it| first(it, None)), [Some(9), Some(5)]);
        assert_eq!([1, 2, 9, 10].map(|it| first(true, Some(it))), [None, Some(2), Some(9), None]);
    }

    #[test]
    fn a_claim_never_gets_the_id_of_a_payment_that_may_have_reused_its_number() {
        let era = |starts: &[(u64, u64)]| {
            let start = |&(era, size)| (Era(era), TreeHead { size, ..TreeHead::empty() });
            let starts = Vec::from_iter(starts.iter().map(start));
            era_of_transfer(&starts, Sequence(5), Cause::Delivered(Sequence(5)))
        };
        assert_eq!([era(&[]), era(&[(1, 6)])], [Some(Era(0)); 2]);
        assert_eq!([era(&[(1, 5)]), era(&[(1, 9), (2, 3)]), era(&[(2, 9)])], [None; 3]);
    }

    #[test]
    fn a_claim_is_paid_whole_unless_it_repays_a_lost_accounts_debt() {
        let (account, cause) = (AccountAddress::default(), Cause::Refund(Sequence(0)));
        let claim = Claim { account, asset: AssetId(0), amount: 20, cause };
        let paid =
            |part, debt| Some(plan_pay_out(0, &claim, account, part, debt).ok()?.payment()?.2);
        assert_eq!([None, Some(15), Some(99)].map(|it| paid(None, it)), [20, 15, 20].map(Some));
        assert_eq!([None, Some(4), Some(15)].map(|it| paid(Some(5), it)), [None, None, Some(5)]);
    }
}
