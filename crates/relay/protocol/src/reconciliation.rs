//! The withdrawn order by which an earlier release told a restored ledger what its lost history had
//! done. No ledger executes one. Stored blocks and events hold them, so they still decode and verify.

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
    /// The digest by which the restored ledger recognised it.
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

impl ReconciliationPage {
    /// The digest by which an order names this page.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/reconciliation-page/2", &self.to_bytes())
    }
}

impl Reconciliation {
    /// Whether it only let the other lanes go on. It was then submitted with an empty page.
    fn is_deferral(&self) -> bool {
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
