//! Makes sure that a transaction which one honest replica holds gets into a block.
//!
//! Clients send to the leader themselves, so as a rule nothing is forwarded. A follower forwards a
//! transaction that no proposal has held in time. If it goes on waiting, the follower gives it to all
//! its peers, who do the same, and then complains of the leader. Whoever complains has thus given the
//! transaction to the leader itself, so nobody can have an honest leader deposed by withholding one.
//! See journal/submitting.md.

use std::sync::Arc;
use std::time::Duration;

use tidewater_books::Transaction;

use crate::frame::Frame;
use crate::node::Node;
use crate::pool::{Origin, Overdue, Timeouts, limit};
use crate::share::Lease;

/// The most transactions in one frame.
pub const MAX_FORWARDED: usize = 2048;

/// Checks the transactions that a peer forwarded, and holds the valid ones.
pub fn receive(node: &Node, peer: u16, transactions: Vec<Transaction>, lease: Lease) {
    let origin = Origin::Peer(peer);
    let mut new = node.pool.lock().transactions.worth_checking(origin, transactions);
    {
        let books = node.books.read();
        new.retain(|it| books.admits(it).is_ok());
    }
    let verdicts = Transaction::verify_batch(node.genesis().network, &new);
    let (lease, now_ms) = (Arc::new(lease), node.time_ms());
    let pool = &mut node.pool.lock().transactions;
    for (transaction, _) in new.into_iter().zip(verdicts).filter(|(_, is_signed)| *is_signed) {
        pool.insert(transaction, origin, Some(lease.clone()), now_ms);
    }
    node.on_transactions();
}

/// Looks at the pool after every tick for as long as it holds anything. What the tick's block left
/// out is forwarded in time for the next tick's.
/// It needs a thread of its own, since a busy ledger holds the locks that it takes for milliseconds.
pub async fn run(node: Arc<Node>) {
    let (timing, me) = (&node.timing, node.peers.me());
    loop {
        if node.pool.lock().transactions.is_unwatched() {
            node.held.notified().await;
        }
        let since_look_ms = node.time_ms().saturating_sub(timing.forward_ms) % timing.tick_ms;
        node.workers.sleep(Duration::from_millis(timing.tick_ms - since_look_ms)).await;
        let (leader, now_ms) = (*node.leader.borrow(), node.time_ms());
        let round_trip_ms = node.peers.round_trip().as_millis() as u64;
        let timeouts = Timeouts {
            first_ms: timing.intake_ms + timing.forward_ms + 2 * round_trip_ms,
            repeat_ms: timing.tick_ms + timing.forward_again_ms + 3 * round_trip_ms,
            most_lag_ms: timing.queue_ms,
        };
        let overdue = node.pool.lock().transactions.overdue(leader, timeouts, now_ms);
        if !overdue.is_empty() {
            escalate(&node, overdue, leader, leader == me);
        }
    }
}

fn escalate(node: &Node, overdue: Vec<Overdue>, leader: u16, is_leading: bool) {
    let (mut to_leader, mut to_all, mut is_ignored) = (Vec::new(), Vec::new(), false);
    let books = node.books.read();
    for Overdue { transaction, origin, repeats } in overdue {
        // The leader is not to blame for what has met a rate limit or lost its nonce meanwhile.
        // The client sends it again, and is told why.
        if books.has_used(transaction.account(), transaction.nonce())
            || repeats > 0 && books.admits(&transaction).is_err()
        {
            node.pool.lock().transactions.remove(&[transaction.id()]);
        } else if !is_leading {
            is_ignored |= repeats > 1;
            let is_shared = repeats > 0 && origin == Origin::Client;
            if is_shared { &mut to_all } else { &mut to_leader }.push(transaction);
        }
    }
    drop(books);
    frames(to_leader).for_each(|frame| node.peers.send([leader], &frame));
    frames(to_all).for_each(|frame| node.peers.broadcast(&frame));
    if is_ignored {
        node.on_ignored(leader);
    }
}

fn frames(transactions: Vec<Transaction>) -> impl Iterator<Item = Frame> {
    let mut transactions = transactions.into_iter();
    std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < MAX_FORWARDED
            && bytes < limit::TRANSACTION_BYTES / 8
            && let Some(transaction) = transactions.next()
        {
            bytes += transaction.bytes().len();
            batch.push(transaction);
        }
        (!batch.is_empty()).then_some(Frame::Forward(batch))
    })
}
