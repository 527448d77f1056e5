//! The receipt: a Merkle proof of one event under a signed header (ledger.md, "Entries and
//! receipts").
//!
//! Verifying it needs only the genesis file. It assumes that fewer than a third of the ledger's
//! replicas are Byzantine.

use tidewater_protocol::{
    Decode, DecodeError, Encode, Genesis, InFile, MemoryTree, Proof, Proved, RangeProof, Reader,
    Rules, SignedHeader, VerifiedHeader, VerifyError, Versioned,
};

use crate::{EventSalt, LedgerEvent, LedgerEvents};

/// An unverified proof that an event is in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The block's header, and the replicas' signatures.
    pub signed_header: SignedHeader,
    /// The event's index in the block.
    pub index: u64,
    /// The event's salt.
    pub salt: EventSalt,
    /// The event.
    pub event: LedgerEvent,
    /// The Merkle proof from the event to the header's root.
    pub path: RangeProof,
}

impl Encode for Receipt {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.signed_header, self.after_header()).encode(out);
    }
}

impl Decode for Receipt {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::decode_after(reader.read()?, reader)
    }
}

/// In a file, the header has none of the rows under its root.
impl Proof for Receipt {
    const PROVED: Proved = Proved::Receipt;

    fn latest_rules(&self) -> Rules {
        self.signed_header.rules()
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        (InFile(rules, &self.signed_header), self.after_header()).encode(out);
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::decode_after(reader.in_file(rules)?, reader)
    }
}

impl Receipt {
    /// Builds the receipt for the event at `index` of a block's `events`. `None` if there is no
    /// such event.
    pub fn build(
        signed_header: &SignedHeader,
        events: &LedgerEvents,
        index: usize,
    ) -> Option<Self> {
        Self::from_tree(signed_header, events, &events.leaves().collect(), index)
    }

    /// Like [`build`](Self::build), for a caller that already has the tree of the events' leaves.
    pub fn from_tree(
        signed_header: &SignedHeader,
        events: &LedgerEvents,
        tree: &MemoryTree,
        index: usize,
    ) -> Option<Self> {
        let event = events.get(index)?.clone();
        let index = index as u64;
        let path = RangeProof::build(tree, index..index + 1, tree.size())?;
        Some(Self {
            signed_header: signed_header.clone(),
            index,
            salt: events.salt(index),
            event,
            path,
        })
    }

    /// Verifies the signatures and the Merkle proof. The caller must check which ledger the header
    /// names.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedReceipt, VerifyError> {
        self.verify_under(self.signed_header.verify_narrowed(genesis)?)
    }

    /// Verifies the Merkle proof against a header that is already verified.
    pub fn verify_under(
        &self,
        signed_header: VerifiedHeader,
    ) -> Result<VerifiedReceipt, VerifyError> {
        let leaf = self.salt.leaf(signed_header.header().rules(), &self.event)?;
        let place = self.index..self.index.saturating_add(1);
        self.path.verify(place, [leaf], &signed_header.header().entries)?;
        Ok(VerifiedReceipt { signed_header, event: self.event.clone() })
    }

    fn after_header(&self) -> impl Encode {
        (self.index, self.salt, &self.event, &self.path)
    }

    fn decode_after(signed_header: SignedHeader, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (index, salt) = (reader.read()?, EventSalt::decode(signed_header.rules(), reader)?);
        Ok(Self { signed_header, index, salt, event: reader.read()?, path: reader.read()? })
    }
}

/// An event that is proved to be in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedReceipt {
    signed_header: VerifiedHeader,
    event: LedgerEvent,
}

impl VerifiedReceipt {
    /// The header of the block that holds the event.
    pub fn signed_header(&self) -> &VerifiedHeader {
        &self.signed_header
    }

    /// The event.
    pub fn event(&self) -> &LedgerEvent {
        &self.event
    }
}
