//! Brings the finality proof of each handover and recovery back into the books, which keep it for ever: the store
//! prunes, and the proof cannot be part of the block that it proves.

use tidewater_protocol::Submission;

use crate::replica::Replica;

/// Offers the proofs that the books lack, after each block until they have them all.
pub async fn keep_finality(node: Replica) {
    let (mut tip, mut kept) = (node.tip(), Default::default());
    tip.mark_changed();
    while tip.changed().await.is_ok() {
        let ended = tip
            .borrow_and_update()
            .as_ref()
            .map(|tip| (tip.finality.header().era, tip.finality.header().next_epoch()));
        let Some(ended) = ended.filter(|ended| *ended > kept) else { continue };
        let offering = node.clone();
        if node.workers.run(move || offer(&offering)).await == 0 {
            kept = ended;
        }
    }
}

/// Returns how many proofs are lacking.
fn offer(node: &Replica) -> usize {
    let trust = node.ledger.state.read().relay_state().clone();
    let endings = trust.epoch_changes().iter().map(|it| (&it.header, &it.signed_header));
    let starts = trust.recoveries().iter().map(|it| (&it.header, &it.signed_header));
    let lacking = Vec::from_iter(endings.chain(starts).filter(|(_, finality)| finality.is_none()));
    for (header, _) in &lacking {
        match node.ledger.stored_proof(header.height) {
            Ok(Some(proof)) => {
                _ = node.mempool.lock().hold(Submission::Header(proof.proof().clone()))
            }
            Ok(None) => {}
            Err(failure) => node.ledger.fail(failure),
        }
    }
    node.wakeups.work.notify_one();
    lacking.len()
}
