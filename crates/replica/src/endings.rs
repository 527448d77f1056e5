//! Brings each handover's finality proof back into the books, which keep it for ever: the store
//! prunes, and the proof cannot be part of the block that it proves.

use std::sync::Arc;

use tidewater_proof::Submission;

use crate::node::Node;

/// Offers the proofs that the books lack, after each block until they have them all.
pub async fn keep_finality(node: Arc<Node>) {
    let (mut tip, mut kept) = (node.tip.subscribe(), 0);
    tip.mark_changed();
    while tip.changed().await.is_ok() {
        let ended =
            tip.borrow_and_update().as_ref().map(|tip| tip.finality.header().next_epoch().0);
        let Some(ended) = ended.filter(|ended| *ended > kept) else { continue };
        let offering = node.clone();
        if node.workers.run(move || offer(&offering)).await == 0 {
            kept = ended;
        }
    }
}

/// Returns how many proofs are lacking.
fn offer(node: &Node) -> usize {
    let trust = node.books.read().trust().clone();
    let lacking = Vec::from_iter(trust.endings().iter().filter(|ending| ending.finality.is_none()));
    for ending in &lacking {
        match node.stored_proof(ending.header.height) {
            Ok(Some(proof)) => {
                _ = node.pool.lock().hold(Submission::Finality(proof.proof().clone()))
            }
            Ok(None) => {}
            Err(failure) => node.fail(failure),
        }
    }
    node.stirred.notify_one();
    lacking.len()
}
