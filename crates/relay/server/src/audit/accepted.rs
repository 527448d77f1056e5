//! Finds the certificates that a ledger has accepted: in each new block, and in its stored blocks.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidewater_connector::LedgerError;
use tidewater_host::{Event, RelayState};
use tidewater_protocol::{Certificate, Committee, Digest, Height, Submission};

use crate::certificate_cache::CertificateCache;
use crate::ledger::{FinalBlock, FinalChain};
use crate::unchecked::{Entry, Location};

/// The valid certificates in a block that has just been executed. A leader can pad its block with
/// others, so a certificate counts if it alone can have caused an event, or else if it has verified.
pub fn in_block<'a>(block: &'a impl FinalBlock, cache: &CertificateCache) -> Vec<&'a Certificate> {
    let named = BTreeSet::from_iter(block.events().iter().filter_map(|event| match event {
        Event::Applied(it) => Some((it.source, it.certified)),
        Event::Acknowledged { source, certified, .. } => Some((*source, *certified)),
        _ => None,
    }));
    let key = |it: &Certificate| (it.checkpoint.source, it.checkpoint.signed_height());
    let mut all = Vec::from_iter(block.submissions().filter_map(Submission::certificate));
    all.sort_by_key(|it| key(it));
    let valid = all.chunk_by(|a, b| key(a) == key(b)).flat_map(|rivals| {
        let is_named = named.contains(&key(rivals[0])) && rivals.iter().all(|it| *it == rivals[0]);
        rivals.iter().filter(move |it| is_named || cache.has_verified(it))
    });
    valid.copied().collect()
}

/// Reads the valid certificates of `entries` from the ledger's blocks. It may block.
pub fn read_from_blocks(
    ledger: &impl FinalChain,
    state: &RelayState,
    entries: &[Entry],
) -> Result<HashMap<Digest, Certificate>, LedgerError> {
    let wanted = HashMap::<_, _>::from_iter(entries.iter().map(|it| (it.digest, it.location)));
    let heights = HashSet::<_>::from_iter(entries.iter().map(|it| it.height));
    let (mut copies, mut next) = (HashMap::<_, BTreeSet<_>>::new(), Height(0));
    for block in BTreeSet::from_iter(entries.iter().filter_map(|it| it.location.block())) {
        // A scan that began earlier may end before the one that found a `Scanned` entry.
        if block < next && !wanted.values().any(|it| *it == Location::Scanned(block)) {
            continue;
        }
        let found;
        (found, next) = ledger.certificates_from(block)?;
        for certificate in found.into_iter().filter(|it| heights.contains(&it.checkpoint.height)) {
            let digest = certificate.checkpoint.digest();
            if wanted.contains_key(&digest) {
                copies.entry(digest).or_default().insert(certificate);
            }
        }
    }
    let verifies =
        |it: &Certificate| committee_of(state, it).is_some_and(|by| it.verify(&by).is_ok());
    let valid = copies.into_iter().filter_map(|(digest, copies)| {
        let was_accepted = copies.len() == 1 && matches!(wanted[&digest], Location::Block(_));
        Some((digest, copies.into_iter().find(|it| was_accepted || verifies(it))?))
    });
    Ok(valid.collect())
}

/// The committee that `certificate` names, if the ledger has trusted it.
pub fn committee_of(state: &RelayState, certificate: &Certificate) -> Option<Committee> {
    state.find_committee(certificate.checkpoint.source, certificate.checkpoint.committee)
}
