//! What one block may hold. A replica does not vote for a larger one.
//!
//! Promises that a block which fits can be sent with its finality proof in one frame, and that a
//! leader can demand no more checking than one relayer's submission could.

use tidewater_books::{Block, Item};
use tidewater_proof::{Encode, Submission};

/// Submissions: each may cost a signature check of a millisecond or more.
pub const SUBMISSIONS: usize = 96;
/// Bytes of transactions. No single one is larger.
pub const TRANSACTION_BYTES: usize = 4 << 20;
/// Bytes of delivered messages, which each lane's first delivery may exceed.
pub const DELIVERY_BYTES: usize = 12 << 20;
/// Bytes of backlog that a leader has proposed and not yet executed. All else waits behind them.
/// Three blocks' worth keeps the vote, the disk and execution busy at once.
pub const PENDING_DELIVERY_BYTES: usize = 3 * DELIVERY_BYTES;
/// What those first deliveries can come to: the last is taken at twice the above.
const MOST_DELIVERY_BYTES: usize = 2 * DELIVERY_BYTES + tidewater_wire::MAX_MESSAGE;
/// Handovers, evidence and the like, which hold committees, whose keys are slow to check.
const RARE: usize = 32;
/// Their bytes, which the first may exceed: a few handovers' worth.
const RARE_BYTES: usize = 64 << 10;
/// The size of the largest.
pub const RARE_SIZE: usize = tidewater_proof::MAX_SUBMISSION_BYTES;

/// Whether `block` keeps to all of these.
pub fn fits(block: &Block) -> bool {
    let (mut transaction_bytes, mut delivery_bytes, mut submissions) = (0, 0, 0);
    let mut rare = Vec::new();
    for item in &block.items {
        submissions += usize::from(matches!(item, Item::Submission(_)));
        match item {
            Item::Transaction(transaction) => transaction_bytes += transaction.bytes().len(),
            Item::Submission(submission) => match &**submission {
                Submission::Delivery(it) => delivery_bytes += it.excerpt.run.packed().len(),
                Submission::Acknowledgement(_) => {}
                _ => rare.push(item),
            },
        }
    }
    submissions <= SUBMISSIONS
        && transaction_bytes <= TRANSACTION_BYTES
        && delivery_bytes <= MOST_DELIVERY_BYTES
        && rare_prefix(rare.iter().copied()).count() == rare.len()
}

/// As many of the first of these rare submissions as one block may hold.
pub fn rare_prefix<'a>(rare: impl Iterator<Item = &'a Item>) -> impl Iterator<Item = &'a Item> {
    let mut bytes = 0;
    rare.take(RARE).take_while(move |item| {
        let limit = if bytes == 0 { RARE_SIZE + 1 } else { RARE_BYTES };
        bytes += item.to_bytes().len();
        bytes <= limit
    })
}

#[cfg(test)]
mod tests {
    use tidewater_proof::testing::Testnet;
    use tidewater_proof::{Epoch, Era, LedgerId};

    use super::*;

    fn block_of(submission: &Submission, copies: usize) -> Block {
        Block { items: vec![submission.clone().into(); copies], ..Block::default() }
    }

    #[test]
    fn a_leader_cannot_fill_a_block_with_committees() {
        let next = Testnet::new(40, 1).genesis.committee;
        let recovery = Testnet::new(4, 2).recovery(LedgerId(0), Era(1), Epoch(0), &next);
        let recovery = Submission::Recovery { recovery, lost: None };
        assert!(fits(&block_of(&recovery, 6)));
        assert!(!fits(&block_of(&recovery, 12)));
    }

    #[test]
    fn a_leader_cannot_make_a_block_too_large_to_pass_on() {
        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        (0..16).for_each(|_| _ = source.send(LedgerId(0), &[0; 64 << 10]));
        let checkpoint = source.cut().checkpoint();
        let mebibyte = Submission::Delivery(source.delivery(&checkpoint, LedgerId(0), 0..16));
        assert!(fits(&block_of(&mebibyte, 24)));
        assert!(!fits(&block_of(&mebibyte, 63)));
    }
}
