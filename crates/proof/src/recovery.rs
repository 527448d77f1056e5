//! The way out when a committee has gone bad. The source's governors decree a new committee, and
//! each destination's governors adopt that decree: no ledger's trust changes without its own say.
//! Governors are trusted to judge. It takes several, never one, and needs no freeze beforehand.

use alloc::vec::Vec;

use crate::genesis::verify_quorum;
use crate::{
    Addresses, Committee, Digest, Encode, Epoch, Genesis, Handover, LedgerId, MAX_MEMBERS,
    NetworkId, Refusal, Resumption, Signature, SigningKey, canonical,
};

/// A source's governors' order to replace its committee. The source answers with a handover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The ledger.
    pub source: LedgerId,
    /// Its epoch that is to end. The source refuses any other, so the order works once.
    pub epoch: Epoch,
    /// The new committee.
    pub next: Committee,
    /// Where its members listen.
    pub addresses: Addresses,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Recovery { source, epoch, next, addresses, approvals <= MAX_MEMBERS });

impl Recovery {
    /// An order that nobody has approved yet.
    pub fn new(source: LedgerId, epoch: Epoch, next: Committee, addresses: Addresses) -> Self {
        Self { source, epoch, next, addresses, approvals: Vec::new() }
    }

    /// What a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let order = (network, self.source, self.epoch, (&self.next, &self.addresses));
        Digest::tagged("tidewater/recovery/1", &order.to_bytes())
    }

    /// Adds the approval of the source's governor number `index`.
    pub fn approve(&mut self, network: NetworkId, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest(network));
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that enough of the source's governors approved, and that the committee is sound.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Refusal> {
        verify_governors(genesis, self.source, &self.digest(genesis.network), &self.approvals)?;
        self.next.check_size(genesis.min_committee)?;
        self.addresses.check(&self.next)?;
        self.next.check_possession()
    }
}

/// A destination's governors' order to accept a source's recovery and thaw its lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adoption {
    /// The ledger that adopts.
    pub destination: LedgerId,
    /// The source's decreed handover.
    pub handover: Handover,
    /// Where the lane goes on.
    pub resumption: Resumption,
    /// The destination's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Adoption { destination, handover, resumption, approvals <= MAX_MEMBERS });

impl Adoption {
    /// An order that nobody has approved yet.
    pub fn new(destination: LedgerId, handover: Handover, resumption: Resumption) -> Self {
        Self { destination, handover, resumption, approvals: Vec::new() }
    }

    /// What a governor signs. The handover's checkpoint names the network and the new committee.
    pub fn digest(&self) -> Digest {
        let order =
            (self.destination, self.handover.checkpoint().digest(), self.resumption.from.size);
        Digest::tagged("tidewater/adoption/1", &order.to_bytes())
    }

    /// Adds the approval of the destination's governor number `index`.
    pub fn approve(&mut self, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest());
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that enough of the destination's governors approved.
    /// [`crate::LightClient::adopt`] checks this and the handover too.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Refusal> {
        verify_governors(genesis, self.destination, &self.digest(), &self.approvals)
    }
}

fn add_approval(approvals: &mut Vec<(u16, Signature)>, index: u16, signature: Signature) {
    approvals.retain(|(other, _)| *other != index);
    approvals.push((index, signature));
    approvals.sort();
}

fn verify_governors(
    genesis: &Genesis,
    ledger: LedgerId,
    digest: &Digest,
    approvals: &[(u16, Signature)],
) -> Result<(), Refusal> {
    let keys = genesis.ledger(ledger)?;
    verify_quorum(&keys.governors, keys.governor_quorum.max(2).into(), digest, approvals)
}
