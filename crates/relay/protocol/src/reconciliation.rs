//! The order by which a restored ledger learns what its lost history did on one pair of lanes
//! (protocol.md, section 6, "After a restore").
//!
//! The ledger has forgotten how it answered the other ledger's messages, and what it sent there. The
//! other ledger has acted on both. The restored ledger's governors read that from the other's signed
//! blocks, and sign it. The lists may be long, so they come in pages under one set of approvals.

use alloc::vec::Vec;

use crate::recovery::add_approval;
use crate::{
    AccountAddress, AssetId, Decode, DecodeError, Digest, Encode, Era, Genesis, Lane, MAX_MEMBERS,
    NetworkId, Reader, Sequence, Signature, SigningKey, VerifyError, canonical,
};

/// The most entries in each list of a page, which must fit in a block.
pub const MAX_PAGE_ENTRIES: usize = 4096;
/// The most pages of one order.
pub const MAX_PAGES: usize = 16_384;

/// What another ledger has recorded of a restored ledger's lost history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reconciliation {
    /// The inbound lane of the restored ledger.
    pub lane: Lane,
    /// The era that the restored ledger began when it abandoned its lost blocks.
    pub era: Era,
    /// The era of the lane's source, to which the following numbers refer.
    pub source_era: Era,
    /// The source has pruned the outcomes of its messages before this one.
    pub known_from: Sequence,
    /// The source has recorded no outcome of this message, or of a later one.
    pub decided: Sequence,
    /// The source's refusals of lost messages all come before this message of the lane.
    pub answers_end: Sequence,
    /// Whether the pages list every lost transfer and notice that the source has applied.
    pub has_all_sends: bool,
    /// Whether the pages list replies too. An earlier release's order does not, and the messages that it
    /// concerns are executed as that release did, so that its blocks replay.
    pub lists_replies: bool,
    /// The digests of the pages.
    pub pages: Vec<Digest>,
    /// The restored ledger's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

/// The bits of a reconciliation's flags.
const HAS_ALL_SENDS: u8 = 1;
const LISTS_REPLIES: u8 = 2;

impl Encode for Reconciliation {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.signed_fields(), &self.approvals).encode(out);
    }
}

impl Decode for Reconciliation {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (lane, era, source_era) = reader.read()?;
        let (known_from, decided, answers_end, flags): (_, _, _, u8) = reader.read()?;
        if flags > HAS_ALL_SENDS | LISTS_REPLIES {
            return Err(DecodeError::UnknownTag(flags));
        }
        Ok(Self {
            lane,
            era,
            source_era,
            known_from,
            decided,
            answers_end,
            has_all_sends: flags & HAS_ALL_SENDS != 0,
            lists_replies: flags & LISTS_REPLIES != 0,
            pages: reader.list(MAX_PAGES)?,
            approvals: reader.list(MAX_MEMBERS)?,
        })
    }
}

/// A part of the lists of a [`Reconciliation`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReconciliationPage {
    /// The source's messages that it knows to be refused, each with the tag of its reason.
    pub refusals: Vec<(Sequence, u8)>,
    /// The lost messages that the source has applied, in that order.
    pub sends: Vec<LostSend>,
}

canonical!(struct ReconciliationPage { refusals <= MAX_PAGE_ENTRIES, sends <= MAX_PAGE_ENTRIES });

/// A transfer, a notice or a contract's message that a lost history sent, and that its destination has applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostSend {
    /// The era of the lost history in which it was applied.
    pub era: Era,
    /// Its number in the lost history.
    pub sequence: Sequence,
    /// The SHA-256 of its body. A call's is [dated](Self::dated).
    pub body: Digest,
    /// Its sender.
    pub from: AccountAddress,
    /// Its recipient. It is empty if a statement has named none.
    pub to: AccountAddress,
    /// A transfer's asset and amount.
    pub value: Option<(AssetId, u128)>,
    /// The tag of the reason for which the destination refused it, if it did.
    pub refusal: Option<u8>,
}

canonical!(struct LostSend { era, sequence, body, from, to, value, refusal });

/// A transfer that one end of its lane has lost in a restore, and that no lane will carry again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostTransfer {
    /// The era of its source in which it was applied.
    pub era: Era,
    /// Its number in that era.
    pub sequence: Sequence,
    /// Its sender.
    pub from: AccountAddress,
    /// Its recipient, or nothing if that is unknown.
    pub to: AccountAddress,
    /// Its asset.
    pub asset: AssetId,
    /// Its amount.
    pub amount: u128,
}

canonical!(struct LostTransfer { era, sequence, from, to, asset, amount });

impl LostTransfer {
    /// The most that one limit order may name.
    pub const PER_ORDER: usize = 1024;

    /// Its place in the order in which a destination applies a lane, through all eras.
    pub fn position(&self) -> (Era, Sequence) {
        (self.era, self.sequence)
    }

    /// Whether `other` has the same sender and value.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.from, self.asset, self.amount) == (other.from, other.asset, other.amount)
    }
}

impl From<&LostTransfer> for LostSend {
    /// The send has no digest of a body, so it matches none that waits in a restored store.
    fn from(&LostTransfer { era, sequence, from, to, asset, amount }: &LostTransfer) -> Self {
        let (body, value) = (Digest::default(), Some((asset, amount)));
        Self { era, sequence, body, from, to, value, refusal: None }
    }
}

impl LostSend {
    /// What `body` holds for a stated transfer that may wait in the restored store. Only its sender,
    /// payee and value are known, so it matches any send that has those.
    pub fn terms_digest(from: &[u8], to: &[u8], value: Option<(AssetId, u128)>) -> Digest {
        Digest::tagged("tidewater/lost-terms/1", &(from.to_vec(), to.to_vec(), value).to_bytes())
    }

    /// What `body` holds for a call: its `digest`, whose last 8 bytes give way to the time of the certificate
    /// under which it was applied. The call was made no later.
    pub fn dated(mut digest: Digest, time_ms: u64) -> Digest {
        digest.0[24..].copy_from_slice(&time_ms.to_be_bytes());
        digest
    }

    /// The same send, with a [`terms_digest`](Self::terms_digest) in place of its body's.
    #[must_use]
    pub fn matched_by_terms(self) -> Self {
        Self { body: Self::terms_digest(&self.from, &self.to, self.value), ..self }
    }

    /// Whether a statement has named it, so that no certificate proves it.
    pub fn is_stated(&self) -> bool {
        [Digest::default(), Self::terms_digest(&self.from, &self.to, self.value)]
            .contains(&self.body)
    }

    /// The value that the destination has credited, and that the sender therefore owes.
    pub fn paid(&self) -> Option<(AssetId, u128)> {
        self.value.filter(|_| self.refusal.is_none())
    }

    /// The transfer, if it is one that was [paid](Self::paid).
    pub fn transfer(&self) -> Option<LostTransfer> {
        let (&Self { era, sequence, from, to, .. }, (asset, amount)) = (self, self.paid()?);
        Some(LostTransfer { era, sequence, from, to, asset, amount })
    }
}

impl ReconciliationPage {
    /// Splits the lists into pages. There is always at least one.
    pub fn split(refusals: &[(Sequence, u8)], sends: &[LostSend]) -> Vec<Self> {
        let count = refusals.len().max(sends.len()).div_ceil(MAX_PAGE_ENTRIES).max(1);
        let (mut refusals, mut sends) =
            (refusals.chunks(MAX_PAGE_ENTRIES), sends.chunks(MAX_PAGE_ENTRIES));
        let page = |_| Self {
            refusals: refusals.next().unwrap_or_default().into(),
            sends: sends.next().unwrap_or_default().into(),
        };
        (0..count).map(page).collect()
    }

    /// The digest by which an order names this page.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/reconciliation-page/2", &self.to_bytes())
    }
}

impl Reconciliation {
    /// The order that lets the restored ledger's other lanes carry transfers while this one still waits.
    /// It has no pages, and is submitted with an empty one.
    pub fn deferral(lane: Lane, era: Era) -> Self {
        Self {
            lane,
            era,
            source_era: Era(0),
            known_from: Sequence(0),
            decided: Sequence(0),
            answers_end: Sequence(0),
            has_all_sends: false,
            lists_replies: false,
            pages: Vec::new(),
            approvals: Vec::new(),
        }
    }

    /// Whether this is a [deferral](Self::deferral).
    pub fn is_deferral(&self) -> bool {
        self.pages.is_empty()
    }

    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/reconciliation/1", &(network, self.signed_fields()).to_bytes())
    }

    fn signed_fields(&self) -> impl Encode {
        let flags = u8::from(self.has_all_sends) * HAS_ALL_SENDS
            + u8::from(self.lists_replies) * LISTS_REPLIES;
        let bounds = (self.known_from, self.decided, self.answers_end);
        ((self.lane, self.era, self.source_era), bounds, flags, &self.pages)
    }

    /// Adds the approval of the restored ledger's governor number `index`.
    pub fn approve(&mut self, network: NetworkId, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest(network));
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that `page` is the order's page number `index`, and that enough of the restored
    /// ledger's governors approved.
    pub fn verify(
        &self,
        index: u32,
        page: &ReconciliationPage,
        genesis: &Genesis,
    ) -> Result<(), VerifyError> {
        let digest = self.digest(genesis.network);
        genesis.keys(self.lane.destination)?.verify_governors(&digest, &self.approvals)?;
        let is_named = match self.is_deferral() {
            true => index == 0 && *page == ReconciliationPage::default(),
            false => self.pages.get(index as usize) == Some(&page.digest()),
        };
        is_named.then_some(()).ok_or(VerifyError::WrongRoot)
    }
}
