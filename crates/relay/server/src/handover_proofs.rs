//! The task that copies the signed header of each handover and recovery into the ledger's state.
//!
//! The state must keep those headers for ever (protocol.md, section 6), but history is pruned, and a
//! block cannot contain its own signatures. So a later block carries them, as a submission.

use tidewater_protocol::{SignedHeader, Submission};

use crate::ledger::{FinalBlock, FinalChain};
use crate::runtime::Runtime;

/// Submits the signed headers that the state lacks, after each block until it has them all.
pub async fn submit_handover_proofs(ledger: impl FinalChain) {
    let (mut tip, mut complete_before) = (ledger.tip(), Default::default());
    tip.mark_changed();
    while tip.changed().await.is_ok() {
        let epoch = tip.borrow_and_update().as_ref().map(|tip| {
            let header = tip.header().header();
            (header.era, header.next_epoch())
        });
        let Some(epoch) = epoch.filter(|epoch| *epoch > complete_before) else { continue };
        let handle = ledger.clone();
        let missing = ledger.runtime().run_blocking(move || read_missing(&handle)).await;
        if missing.is_empty() {
            complete_before = epoch;
        }
        for mut signed in missing.into_iter().flatten() {
            // The handover that revises this ledger's keys is signed with the earlier ones.
            if signed.verify(ledger.genesis()).is_err() {
                ledger.sign_again(vec![&mut signed]).await;
            }
            if signed.verify(ledger.genesis()).is_ok() {
                ledger.with_pool(|pool| pool.insert(Submission::Header(signed)));
            }
        }
        ledger.on_pool_grew();
    }
}

/// Reads each signed header that the state lacks.
fn read_missing(ledger: &impl FinalChain) -> Vec<Option<SignedHeader>> {
    let state = ledger.with_host(|host| host.relay_state().clone());
    let handovers = state.epoch_changes().iter().map(|it| (&it.header, &it.signed_header));
    let recoveries = state.recoveries().iter().map(|it| (&it.header, &it.signed_header));
    let missing = handovers.chain(recoveries).filter(|(_, it)| it.is_none());
    missing.map(|(header, _)| ledger.header_at(header.height).ok()).collect()
}
