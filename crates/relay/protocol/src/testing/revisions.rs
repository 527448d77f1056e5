//! Revisions of the test ledgers' keys, and the changes of committee that endorse them.

use alloc::vec::Vec;
use alloc::{format, vec};

use super::{decide, governor_key, proposal, replica_key, seed};
use crate::{
    Committee, CommitteeChange, Digest, Epoch, Genesis, Header, LedgerId, NetworkId, Proposal,
    Revision, Signature, SignedHeader, SigningKey, Terms, VerifyingKey, quorum,
};

/// A key that no entry has, for a revision to name. There are sixteen.
pub fn spare_key(number: u16) -> SigningKey {
    SigningKey::from_seed(seed(&format!("spare/{number}")))
}

/// The secret of `key`, which is a spare one or a first key of `ledger`.
pub fn secret_of(ledger: LedgerId, key: &VerifyingKey) -> SigningKey {
    let mut known =
        (0..16).flat_map(|it| [replica_key(ledger, it), governor_key(ledger, it), spare_key(it)]);
    known.find(|it| it.verifying_key() == *key).expect("a test key")
}

fn signatures(
    ledger: LedgerId,
    keys: &[VerifyingKey],
    count: usize,
    digest: Digest,
) -> Vec<(u16, Signature)> {
    (0..)
        .zip(keys.iter().take(count).map(|it| secret_of(ledger, it).sign_digest(&digest)))
        .collect()
}

/// `terms`, approved by a quorum of the `earlier` governors and accepted by a quorum of its own.
pub fn sign_terms(network: NetworkId, earlier: &Terms, terms: Terms) -> Revision {
    let by = |it: &Terms, digest| {
        signatures(earlier.ledger, &it.keys.governors, it.keys.governor_quorum.into(), digest)
    };
    let (approvals, acceptances) =
        (by(earlier, terms.digest(network)), by(&terms, terms.acceptance(network)));
    Revision { terms, approvals, acceptances }
}

/// The revisions of `ledger` in the ring of `genesis`, and then the one that `edit` makes of its terms.
pub fn revise(genesis: &Genesis, ledger: LedgerId, edit: impl FnOnce(&mut Terms)) -> Vec<Revision> {
    let earlier = genesis.terms(ledger).expect("a ledger of the register");
    let mut terms = Terms { number: earlier.number + 1, ..earlier.clone() };
    edit(&mut terms);
    [genesis.ring.revisions(ledger), &[sign_terms(genesis.network, &earlier, terms)]].concat()
}

/// The change by which `current`, the committee of `epoch`, endorses the last of `revisions`, and the
/// committee that it installs.
pub fn endorse(
    network: NetworkId,
    epoch: Epoch,
    current: &Committee,
    revisions: &[Revision],
) -> (CommitteeChange, Committee) {
    let (terms, mut standings) =
        (&revisions[revisions.len() - 1].terms, current.standings().clone());
    standings.entry(terms.ledger).or_default().revision = terms.digest(network);
    let next = current.with_standings(standings).expect("a committee of rules 2");
    let proposal =
        Proposal { revisions: vec![revisions.into()], ..proposal(epoch, current, &next) };
    (decide(network, proposal, current), next)
}

/// `header`, signed by the first replicas that make a quorum in the ring of `genesis`.
pub fn finalize_under(genesis: &Genesis, header: &Header) -> SignedHeader {
    let keys = &genesis.keys(header.ledger).expect("a ledger of the register").replicas;
    let signatures = signatures(header.ledger, keys, quorum(keys.len()), header.digest());
    let verified = SignedHeader::new(header.clone(), signatures).verify_narrowed(genesis);
    verified.expect("a header of this network").proof().clone()
}
