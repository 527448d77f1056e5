//! The claims on one lane's suspense accounts: who is owed each refund that could not be credited
//! (limits.md, "Claims").
//!
//! A claim is part of the state, so pruning does not touch it. Its number is never used again, so
//! it is paid at most once.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tidewater_protocol::{AccountAddress, AssetId, MAX_AMOUNT, Sequence, VerifyError, canonical};

/// The number of open claims at which a lane pauses.
pub const MAX_CLAIMS: usize = 65_536;

/// Value that went to the suspense account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The account that it was for.
    pub account: AccountAddress,
    /// Its asset.
    pub asset: AssetId,
    /// Its amount.
    pub amount: u128,
    /// Why it was not credited.
    pub cause: Cause,
}

canonical!(struct Claim { account, asset, amount, cause });

/// The origin of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The sum that an earlier release left in the suspense account. Its account is empty.
    Earlier,
    /// The refund of this transfer of the reverse lane.
    Refund(Sequence),
    /// This transfer of the lane, which a lost history delivered, and the restored ledger cannot credit.
    Delivered(Sequence),
    /// This transfer of the lane, which a lost history either delivered or refunded.
    InDoubt(Sequence),
    /// The refund of this transfer of a lost history, whose sender may not have been debited.
    LostRefund(Sequence),
    /// This transfer, which the restored ledger has lost, and which no lane brings again.
    LostCredit(Sequence),
    /// This transfer of the reverse lane, which the governors closed without knowing of a refusal.
    Closed(Sequence),
}

canonical!(enum Cause {
    0 => Earlier, 1 => Refund(of), 2 => Delivered(sequence), 3 => InDoubt(sequence),
    4 => LostRefund(of), 5 => LostCredit(sequence), 6 => Closed(sequence),
});

impl Claim {
    /// Whether a pay-out of `amount` may settle this claim. Only an earlier release's sum, which may
    /// be owed to several accounts, can be paid in part.
    pub fn is_settled_by(&self, amount: u128) -> bool {
        let least = if self.cause == Cause::Earlier { 1 } else { self.amount };
        (least..=self.amount.min(MAX_AMOUNT)).contains(&amount)
    }
}

/// The claims of one lane, numbered from 0 in the order of their arrival.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claims {
    /// The claims that are neither paid nor dismissed.
    open: Arc<BTreeMap<u64, Claim>>,
    next: u64,
}

canonical!(struct Claims { open, next });

/// Consecutive open claims of one lane, as a ledger reports them to clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimsPage {
    /// At most [`LENGTH`](Self::LENGTH) claims with their numbers, in ascending order.
    pub claims: Vec<(u64, Claim)>,
    /// The number that the lane's next claim will get.
    pub next: u64,
}

canonical!(struct ClaimsPage { claims <= ClaimsPage::LENGTH, next });

impl ClaimsPage {
    /// The most claims in a page. A shorter page is the last.
    pub const LENGTH: usize = 256;
}

impl Claims {
    /// The first open claims whose number is at least `first`.
    pub fn page(&self, first: u64) -> ClaimsPage {
        let claims = self.open.range(first..).take(ClaimsPage::LENGTH);
        let claims = claims.map(|(number, claim)| (*number, claim.clone())).collect();
        ClaimsPage { claims, next: self.next }
    }

    pub(super) fn open(&self) -> impl Iterator<Item = (u64, &Claim)> {
        self.open.iter().map(|(number, claim)| (*number, claim))
    }

    /// The messages whose refunds are open claims among `numbers`.
    pub(crate) fn refunds_among(&self, numbers: Range<u64>) -> Vec<Sequence> {
        let claims = self.open.range(numbers.start..).take_while(|it| *it.0 < numbers.end);
        let refunds = claims.filter_map(|(_, claim)| match claim.cause {
            Cause::Refund(of) => Some(of),
            _ => None,
        });
        refunds.collect()
    }

    pub(super) fn move_asset(&mut self, old: AssetId, new: AssetId) {
        let claims = Arc::make_mut(&mut self.open).values_mut();
        claims.filter(|it| it.asset == old).for_each(|it| it.asset = new);
    }

    /// How many more claims may be open.
    pub fn room(&self) -> usize {
        MAX_CLAIMS.saturating_sub(self.open.len())
    }

    pub(super) fn is_full(&self) -> bool {
        self.open.len() >= MAX_CLAIMS
    }

    /// Checks that claim `number` has been made, whether or not it is still open.
    pub(super) fn check_made(&self, number: u64) -> Result<(), VerifyError> {
        (number < self.next).then_some(()).ok_or(VerifyError::UnknownClaim { claim: number })
    }

    /// The open claim with this `number`.
    pub(crate) fn get(&self, number: u64) -> Result<&Claim, VerifyError> {
        self.check_made(number)?;
        self.open.get(&number).ok_or(VerifyError::ClaimSettled { claim: number })
    }

    /// Adds `claim`, unless it is for nothing.
    pub(super) fn push(&mut self, claim: Claim) {
        if claim.amount > 0 {
            Arc::make_mut(&mut self.open).insert(self.next, claim);
            self.next += 1;
        }
    }

    /// The sum of the open claims in `asset`.
    pub(super) fn total(&self, asset: AssetId) -> u128 {
        let amounts = self.open.values().filter(|it| it.asset == asset).map(|it| it.amount);
        amounts.fold(0, u128::saturating_add)
    }

    /// Lowers the claims in `asset` by `amount` in all: those of `payee` first, and then the oldest.
    pub(super) fn reduce(&mut self, asset: AssetId, payee: AccountAddress, mut amount: u128) {
        let open = Arc::make_mut(&mut self.open);
        let mut claims = Vec::from_iter(open.values_mut().filter(|it| it.asset == asset));
        claims.sort_by_key(|it| it.account != payee);
        for claim in claims {
            let taken = amount.min(claim.amount);
            (claim.amount, amount) = (claim.amount - taken, amount - taken);
        }
        open.retain(|_, it| it.amount > 0);
    }

    /// Settles claim `number` by a pay-out of `amount`. Any rest becomes a new claim, so that each
    /// number is paid once.
    pub(super) fn pay(&mut self, number: u64, amount: u128) {
        if let Some(claim) = Arc::make_mut(&mut self.open).remove(&number) {
            self.push(Claim { amount: claim.amount.saturating_sub(amount), ..claim });
        }
    }

    /// Removes and returns the open claims among `numbers`.
    pub(super) fn settle(&mut self, numbers: Range<u64>) -> Vec<Claim> {
        let open = Arc::make_mut(&mut self.open);
        open.extract_if(.., |number, _| numbers.contains(number)).map(|(_, it)| it).collect()
    }
}
