//! The errors of verification, each with the values that caused it.
//!
//! A delivery that is early or already applied is not an error: see [`crate::RangeStatus`].

use alloc::string::String;
use core::ops::Range;

use crate::{
    AssetId, DecodeError, Digest, Epoch, Era, Height, Lane, LedgerId, NetworkId, Rules, Sequence,
    ValidatorIndex,
};

/// Why an input is invalid. No state has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum VerifyError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),

    #[error("leaves {range:?} are none, or not all in a tree of {size}")]
    OutsideTree { range: Range<u64>, size: u64 },
    #[error("the proof has too many hashes or too few")]
    ProofShape,
    #[error("the proof leads to another root")]
    WrongRoot,
    #[error("the lane log leaves out or alters an event or a message")]
    Incomplete,

    #[error("not yet: it needs rules {found}, and the verifier is under rules {current}")]
    RulesAhead { found: Rules, current: Rules },
    #[error("it is of rules {found}, where rules {expected} are needed")]
    WrongRules { found: Rules, expected: Rules },
    #[error("it leads to rules {found}, which this program lacks: install a release that has them")]
    UnsupportedRules { found: Rules },

    #[error("a committee cannot have {found} members")]
    CommitteeSize { found: usize },
    #[error("a committee needs at least {minimum} members, and this one has {found}")]
    CommitteeTooSmall { found: usize, minimum: u16 },
    #[error(
        "each member needs a number of its own and one address, and each replica of an added ledger one address, of at most 255 printable ASCII characters"
    )]
    BadAddresses,
    #[error("the key of member {signer} appears twice in the committee")]
    SeatedTwice { signer: ValidatorIndex },
    #[error("member {signer} has no valid proof of possession")]
    NoPossession { signer: ValidatorIndex },
    #[error(
        "ledger {ledger} needs distinct keys, 1 to 1,024 replicas, a quorum of 2 or more among at most 1,024 governors, a `max_payload` from 65,536 to 1,048,576 (from 1,024 under rules 2), and `limits` within their ranges"
    )]
    UnsoundLedger { ledger: LedgerId },
    #[error("asset {asset} has more than 30 decimals, or a home that is not a ledger")]
    UnsoundAsset { asset: AssetId },
    #[error(
        "the name {name:?} is taken, or is not a letter followed by up to 31 letters, digits and hyphens"
    )]
    BadName { name: String },
    #[error("it drops or alters an entry of the register")]
    RegisterAltered,
    #[error("the register's entries take {found} bytes, and the limit is {limit}")]
    RegisterFull { found: usize, limit: usize },
    #[error("not yet: the delivery needs an asset that this ledger's register lacks")]
    UnknownAssets,
    #[error("not yet: this ledger's register stays as it is until its governors have recovered it")]
    AwaitsRecovery,
    #[error(
        "the committee changes do not lead from genesis to the one that admits ledger {ledger}"
    )]
    NotAnAdmission { ledger: LedgerId },

    #[error(
        "not yet: it needs revision {found} of the keys of ledger {ledger}, and revision {current} is the newest that is known here"
    )]
    RevisionAhead { ledger: LedgerId, found: u32, current: u32 },
    #[error(
        "it is revision {found} of the keys of ledger {ledger}, which has reached revision {current}"
    )]
    StaleRevision { ledger: LedgerId, found: u32, current: u32 },
    #[error(
        "it is signed by the keys of revision {found} of ledger {ledger}, and those of revision {current} are needed"
    )]
    RetiredKey { ledger: LedgerId, found: u32, current: u32 },
    #[error("not yet: the committee does not endorse this revision of the keys of ledger {ledger}")]
    NotEndorsed { ledger: LedgerId },
    #[error(
        "a revision of ledger {ledger} needs distinct keys, as many replicas as before, and a quorum of 2 or more among its governors. It cannot lower `min_grant`, or take back `is_leaving`"
    )]
    UnsoundRevision { ledger: LedgerId },

    #[error("the committee has no member {signer}")]
    NoSuchSeat { signer: ValidatorIndex },
    #[error("the ledger has no replica or governor {index}")]
    NoSuchSigner { index: u16 },
    #[error("the signers are repeated or out of order")]
    SignersOutOfOrder,
    #[error("the groups do not hold exactly one signature for each signer in the bitmap")]
    SignersMismatch,
    #[error("the bitmap has {found} bytes, not {expected}")]
    BitmapLength { found: usize, expected: usize },
    #[error("{found} signed, and {needed} are needed")]
    TooFewSigners { found: usize, needed: usize },
    #[error("the signature is invalid")]
    BadSignature,

    #[error("it is for another network, {found}")]
    WrongNetwork { found: NetworkId },
    #[error("it lists {found} lanes, and its register has {expected} ledgers")]
    LaneCount { found: usize, expected: usize },
    #[error("there is no ledger {ledger} in the register")]
    UnknownLedger { ledger: LedgerId },
    #[error("it is for ledger {found}, not {expected}")]
    WrongLedger { found: LedgerId, expected: LedgerId },
    #[error("it is for another lane, {found}")]
    WrongLane { found: Lane },
    #[error("it names committee {found:?}, not {expected:?}")]
    WrongCommittee { found: Digest, expected: Digest },
    #[error("the certificate is for another checkpoint than the messages")]
    WrongCheckpoint,

    #[error("epoch {found} is over: this is epoch {current}")]
    EpochOver { found: Epoch, current: Epoch },
    #[error("not yet: epoch {found} needs the handover of epoch {current} first")]
    EpochAhead { found: Epoch, current: Epoch },
    #[error("not yet: this ledger has not followed that committee, of era {era} and epoch {epoch}")]
    UnknownCommittee { era: Era, epoch: Epoch },
    #[error("not yet: the certificate's time is {found_ms} ms, and this ledger's is {now_ms} ms")]
    TimeAhead { found_ms: u64, now_ms: u64 },
    #[error("not yet: this ledger's new committees of the last day have {members} members already")]
    ChangesTooFast { members: usize },
    #[error("height {found} is not above the handover at {handover}")]
    BeforeHandover { found: Height, handover: Height },
    #[error("the checkpoint does not hand over to this committee")]
    NotAHandover,
    #[error("it is of era {found}, and this ledger knows era {current}")]
    OtherEra { found: Era, current: Era },
    #[error("a recovery must raise the era, and {found} is not above {current}")]
    EraReached { found: Era, current: Era },
    #[error("the header at height {found} does not show that this ledger has lost any history")]
    NothingLost { found: Height },
    #[error("the header does not have the recovery's ledger, era, epoch and committee")]
    NotARecovery,
    #[error(
        "the lane must resume at or before number {cursor}, and list what was applied from there"
    )]
    CannotReopen { cursor: Sequence },
    #[error("its lane does not begin with the {cursor} messages that were applied")]
    Diverges { cursor: Sequence },
    #[error("it acknowledges {found} messages, and {sent} were sent")]
    NeverSent { found: u64, sent: u64 },
    #[error("it names a head of {size} messages that this ledger has not had, or no longer knows")]
    UnknownHead { size: u64 },
    #[error("the lanes from ledger {ledger} are frozen")]
    Frozen { ledger: LedgerId },
    #[error("ledger {ledger} has begun a new era, which this ledger's governors have not adopted")]
    AwaitsAdoption { ledger: LedgerId },

    #[error("the lane from ledger {ledger} is paused")]
    Paused { ledger: LedgerId },
    #[error("the ledger takes no delivery of so many bytes or messages: send it in parts")]
    DeliveryTooLarge,
    #[error("not yet: it is order {found} for its lane, and the next is order {expected}")]
    OrderAhead { found: u64, expected: u64 },
    #[error("another order has taken number {number} of its lane")]
    OrderSuperseded { number: u64 },
    #[error(
        "number {number} of its lane was taken too long ago, or before a restore, to tell whether by this order"
    )]
    OrderForgotten { number: u64 },
    #[error("not yet: there is no asset {asset} in the register")]
    UnknownAsset { asset: AssetId },
    #[error("a limit needs a cap below 2^96, rates from 1 to 2^36, and at most 1,024 shares")]
    InvalidLimit,
    #[error("account {account} is no genesis account, or is given a weight of 0")]
    InvalidShare { account: u64 },
    #[error("the quotas would come to {excess} bytes more than the ledger can hold")]
    QuotasTooLarge { excess: u64 },
    #[error("not yet: the lane has no claim {claim}")]
    UnknownClaim { claim: u64 },
    #[error("claim {claim} has been paid or dismissed")]
    ClaimSettled { claim: u64 },
    #[error("the order names no claim, or another asset or amount than its claim has")]
    WrongClaim,
    #[error(
        "no ledger goes on without blocks that it has signed, so this order has been withdrawn"
    )]
    Withdrawn,
    #[error("the lanes to and from ledger {ledger} are closed for good")]
    Closed { ledger: LedgerId },
    #[error("the lane's claims can begin at a message from {least} to {most}, and not at {from}")]
    CannotClose { from: Sequence, least: Sequence, most: Sequence },
    #[error("the lane has no room for the page's claims until governors pay or dismiss some")]
    TooManyClaims,
    #[error("it is an earlier release's pay-out, which names no claim")]
    UnnamedClaim,
    #[error("it is an earlier release's hold: each node now keeps its newest `keep_bytes` unasked")]
    ObsoleteHold,
    #[error("it has no deadline, so no ledger admits it: give the order again with this release")]
    NoDeadline,
    #[error("its deadline, {deadline_ms} in Unix milliseconds, has passed")]
    OrderExpired { deadline_ms: u64 },
    #[error(
        "not yet: ledger {ledger} is not marked as gone, and the order does not prove that it will never credit the transfer"
    )]
    MayBeDelivered { ledger: LedgerId },
    #[error("too many certificates of ledger {ledger} wait to be checked with its replicas")]
    Unchecked { ledger: LedgerId },
    #[error(
        "the lost history may have paid out this claim to the lost account {account}, which owes {amount} minor units \
         beyond its own claims. If it still does when every lane has caught up, pay that much to it first, from the claim that it was paid"
    )]
    LostAccountOwes { account: u64, amount: u128 },
    #[error(
        "the order pays out {amount} minor units, and this ledger, the asset's home, has locked {locked}"
    )]
    LockedTooLow { amount: u128, locked: u128 },
    #[error("the payee does not exist, is closed or a contract, or cannot hold so much")]
    InvalidPayee,

    #[error("the two attestations do not conflict in the way that is claimed")]
    NoClash,
    #[error("nobody signed both attestations")]
    NoCulprit,
}

impl VerifyError {
    /// Whether an honest relayer can get this error by being early or late, or from a Byzantine
    /// source. Any other error shows that the sender is faulty.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::EpochOver { .. }
                | Self::EpochAhead { .. }
                | Self::RulesAhead { .. }
                | Self::RevisionAhead { .. }
                | Self::StaleRevision { .. }
                | Self::RetiredKey { .. }
                | Self::NotEndorsed { .. }
                | Self::UnsupportedRules { .. }
                | Self::UnknownCommittee { .. }
                | Self::UnknownLedger { .. }
                | Self::UnknownAssets
                | Self::AwaitsRecovery
                | Self::TimeAhead { .. }
                | Self::ChangesTooFast { .. }
                | Self::Frozen { .. }
                | Self::AwaitsAdoption { .. }
                | Self::Diverges { .. }
                | Self::Paused { .. }
                | Self::Closed { .. }
                | Self::TooManyClaims
                | Self::Unchecked { .. }
                | Self::DeliveryTooLarge
                | Self::OrderAhead { .. }
                | Self::OrderSuperseded { .. }
                | Self::OrderForgotten { .. }
                | Self::OrderExpired { .. }
                | Self::OtherEra { .. }
                | Self::NeverSent { .. }
                | Self::UnknownHead { .. }
        )
    }

    /// Whether this error shows that a governors' order has not been executed, and never will be.
    /// Any other error may depend on the state in which the order was checked, and another replica
    /// may already have a later one. Or it is about the signatures, which anybody can replace.
    pub fn voids_order(&self) -> bool {
        matches!(
            self,
            Self::Malformed(_)
                | Self::WrongLedger { .. }
                | Self::WrongLane { .. }
                | Self::CommitteeTooSmall { .. }
                | Self::BadAddresses
                | Self::NoPossession { .. }
                | Self::BadName { .. }
                | Self::UnsoundLedger { .. }
                | Self::UnsoundAsset { .. }
                | Self::RegisterAltered
                | Self::EraReached { .. }
                | Self::OrderSuperseded { .. }
                | Self::OrderExpired { .. }
                | Self::InvalidLimit
                | Self::InvalidShare { .. }
                | Self::ClaimSettled { .. }
                | Self::WrongClaim
                | Self::Closed { .. }
        ) || matches!(self, Self::CannotClose { from, least, .. } if from < least)
    }
}

impl Rules {
    /// Checks that this program has these rules (rules 1.5 to 1.7).
    pub fn check_supported(self) -> Result<(), VerifyError> {
        self.is_supported().then_some(()).ok_or(VerifyError::UnsupportedRules { found: self })
    }

    /// Checks that a ledger under the rules `current` has reached these (rules 1.2 and 1.3).
    pub fn check_reached(self, current: Self) -> Result<(), VerifyError> {
        (self <= current).then_some(()).ok_or(VerifyError::RulesAhead { found: self, current })
    }

    /// Checks that these rules do not fall below `least` (rule 1.4).
    pub fn check_not_below(self, least: Self) -> Result<(), VerifyError> {
        self.min(least).check_equals(least)
    }

    /// Checks that these are the `expected` rules.
    pub fn check_equals(self, expected: Self) -> Result<(), VerifyError> {
        (self == expected).then_some(()).ok_or(VerifyError::WrongRules { found: self, expected })
    }
}
