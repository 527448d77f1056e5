//! Clients' transactions on their way to the other replicas, so that any leader can propose them.
//!
//! What a peer passes on is not believed. Its signatures are checked as soon as a thread is free,
//! and once: a block that holds some of them finds the answer ready, or waits for it, or works it out.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_books::Transaction;
use tidewater_proof::{Digest, NetworkId};
use tokio::sync::mpsc;

use crate::frame::Frame;
use crate::node::Node;
use crate::order::pace;
use crate::pool::{Origin, limit};
use crate::share::Lease;

/// So many transactions are worth a frame whatever the time, and are checked together.
const BUNDLE: usize = 768;

/// Transactions whose signatures are checked together.
pub struct Bundle {
    transactions: Vec<Transaction>,
    badly_signed: OnceLock<HashSet<Digest>>,
    /// For the frame that they came in, which lives as long as any of them does.
    _lease: Option<Arc<Lease>>,
}

impl Bundle {
    pub fn all_of(
        transactions: &[Transaction],
        lease: Option<Arc<Lease>>,
    ) -> impl Iterator<Item = Arc<Self>> {
        let bundle = move |few: &[_]| Self {
            transactions: few.into(),
            badly_signed: OnceLock::new(),
            _lease: lease.clone(),
        };
        transactions.chunks(BUNDLE).map(bundle).map(Arc::new)
    }

    pub fn is_checked(&self) -> bool {
        self.badly_signed.get().is_some()
    }

    pub fn badly_signed(&self, network: NetworkId) -> &HashSet<Digest> {
        self.badly_signed.get_or_init(|| {
            let verdicts = Transaction::verify_batch(network, &self.transactions);
            let judged = self.transactions.iter().zip(verdicts);
            judged.filter(|(_, is_signed)| !is_signed).map(|(it, _)| it.id()).collect()
        })
    }
}

/// Puts a peer's transactions in the pool, and returns the work of checking them.
pub fn hear(
    node: &Node,
    peer: u16,
    transactions: Vec<Transaction>,
    lease: Lease,
) -> impl FnOnce(&Node) + use<> {
    let now_ms = node.time_ms();
    let pool = &mut node.pool.lock().transactions;
    let news = pool.news(Origin::Peer(peer), transactions);
    let bundles = Vec::from_iter(Bundle::all_of(&news, Some(lease.into())));
    for bundle in &bundles {
        for transaction in &bundle.transactions {
            pool.insert(transaction.clone(), Origin::Peer(peer), Some(bundle.clone()), now_ms);
        }
    }
    node.fed.notify_one();
    move |node| {
        for id in bundles.iter().flat_map(|bundle| bundle.badly_signed(node.genesis().network)) {
            node.pool.lock().transactions.remove(id);
        }
    }
}

/// Passes on what clients hand in: at once after a silence, and then when the [`pace`] says.
pub async fn tell(node: Arc<Node>, mut taken: mpsc::Receiver<Vec<Transaction>>) {
    let size = |batch: &[Transaction]| batch.iter().map(|it| it.bytes().len()).sum::<usize>();
    let mut due_ms = 0;
    while let Some(mut transactions) = taken.recv().await {
        let pause = Duration::from_millis(pace::gossip_pause_ms(
            node.charter.checkpoint_ms,
            node.time_ms(),
            due_ms,
        ));
        let (mut due, mut bytes) = (std::pin::pin!(node.workers.sleep(pause)), size(&transactions));
        while transactions.len() < BUNDLE && bytes < limit::TRANSACTION_BYTES / 8 {
            tokio::select! {
                biased;
                Some(more) = taken.recv() => {
                    bytes += size(&more);
                    transactions.extend(more);
                }
                () = &mut due => break,
            }
        }
        {
            let pool = &node.pool.lock().transactions;
            transactions.retain(|transaction| pool.contains(&transaction.id()));
        }
        if !transactions.is_empty() {
            node.peers.broadcast(&Frame::Gossip(transactions));
        }
        due_ms = pace::gossip_ms(node.charter.checkpoint_ms, node.time_ms());
    }
}
