//! The limits on a block's contents. A replica does not vote for a block that exceeds them.
//!
//! A block within the limits fits in one network message with its finality proof, and a leader can
//! cause no more verification work than one relayer's submission could.

use std::collections::BTreeSet;

use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{BatchWithProof, Delivery, Encode, MAX_LEDGERS, Submission};
use tidewater_server::pool::limits::{BLOCK_SUBMISSIONS, control_prefix};

/// The limit on a block's whole encoding, including the messages that a compact block omits. The
/// other limits bound the work of checking it.
pub const BLOCK_BYTES: usize = 24 << 20;
const _: () = assert!(2 * BLOCK_BYTES < tidewater_net::MAX_FRAME);
/// The limit on the total size of transactions, and so also on the size of each.
pub const TRANSACTION_BYTES: usize = 4 << 20;

/// Whether `block` is within all of the block limits.
pub fn fits(block: &Block) -> bool {
    let (mut transaction_bytes, mut submissions) = (0, 0);
    let (mut control, mut sources) = (Vec::new(), BTreeSet::new());
    for item in &block.items {
        let source = item.delivery().map(|it| it.lane().source);
        let is_first = source.is_some_and(|it| it.index() < MAX_LEDGERS && sources.insert(it));
        submissions += usize::from(matches!(item, Item::Submission(_)) && !is_first);
        match item {
            Item::Transaction(transaction) => transaction_bytes += transaction.bytes().len(),
            Item::Submission(submission) => match &**submission {
                Submission::Delivery(_) | Submission::Acknowledgement(_) => {}
                _ => control.push(&**submission),
            },
        }
    }
    submissions <= BLOCK_SUBMISSIONS
        && transaction_bytes <= TRANSACTION_BYTES
        && size(block) <= BLOCK_BYTES
        && control_prefix(control.iter().copied()).count() == control.len()
}

/// The length of a block's encoding without a table of votes.
pub fn size(block: &Block) -> usize {
    let Block { recovery_nonces: nonces, items, .. } = block;
    let head = Block { recovery_nonces: nonces.clone(), seed: block.seed, ..Block::default() };
    head.to_bytes().len() + items.iter().map(item_size).sum::<usize>()
}

/// The length of an item's encoding, found without copying transactions or messages.
pub fn item_size(item: &Item) -> usize {
    match (item, item.delivery()) {
        (Item::Transaction(transaction), _) => 1 + transaction.bytes().len(),
        (_, Some(Delivery { certificate, batch: BatchWithProof { messages: run, proof } })) => {
            let messages = run.split_at(run.first()).0;
            let batch = BatchWithProof { messages, proof: proof.clone() };
            let rest = Submission::Delivery(Delivery { certificate: certificate.clone(), batch });
            1 + rest.to_bytes().len() + run.packed().len()
        }
        (_, None) => item.to_bytes().len(),
    }
}

/// Drops items from the end of a block until it is no larger than [`BLOCK_BYTES`].
pub fn truncate(block: &mut Block) {
    let mut bytes = size(block);
    while bytes > BLOCK_BYTES
        && let Some(item) = block.items.pop()
    {
        bytes -= item_size(&item);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_state::{AccountId, Action, Transaction};
    use tidewater_protocol::testing::Testnet;
    use tidewater_protocol::{
        BatchPath, CertificateSignature, Epoch, Era, IndexedPath, LedgerId, MAX_MEMBERS, Signature,
        SignatureGroup, SigningKey, ValidatorIndex,
    };

    use super::*;

    fn block_of(submission: &Submission, copies: usize) -> Block {
        Block { items: vec![submission.clone().into(); copies], ..Block::default() }
    }

    #[test]
    fn a_block_holds_no_more_transactions_or_submissions_than_its_limits() {
        let (key, code) = (SigningKey::from_seed([1; 32]), vec![0; 200_000].into());
        let (network, action) = (Default::default(), Action::Deploy { code });
        let large = Transaction::sign(network, LedgerId(0), AccountId(0), 0, action, &key).unwrap();
        let most = TRANSACTION_BYTES / large.bytes().len();
        let block =
            |copies| Block { items: vec![large.clone().into(); copies], ..Block::default() };
        assert!(fits(&block(most)) && !fits(&block(most + 1)));
        let mut with_nonces = Block { recovery_nonces: vec![1, 2], ..block(200) };
        assert_eq!(size(&with_nonces), with_nonces.to_bytes().len());
        truncate(&mut with_nonces);
        assert_eq!(with_nonces.items.len(), BLOCK_BYTES / (1 + large.bytes().len()));

        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        let checkpoint = source.cut().checkpoint();
        let small = Submission::Acknowledgement(source.certify(&checkpoint));
        assert!(
            fits(&block_of(&small, BLOCK_SUBMISSIONS))
                && !fits(&block_of(&small, BLOCK_SUBMISSIONS + 1))
        );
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
        assert!(fits(&block_of(&mebibyte, 23)));
        let mut block = block_of(&mebibyte, 24);
        // The limit is on the submissions written out, which a table of votes would shorten.
        let written_out = block.items.iter().map(|it| it.to_bytes().len()).sum::<usize>();
        assert!(!fits(&block) && size(&block) == Block::default().to_bytes().len() + written_out);
        truncate(&mut block);
        assert_eq!(block.items.len(), 23);
    }

    #[test]
    fn false_certificates_count_towards_a_blocks_size() {
        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        let checkpoint = source.cut().checkpoint();
        let mut certificate = source.certify(&checkpoint);
        let group = SignatureGroup {
            path: BatchPath::Indexed {
                count: 64,
                index: 0,
                path: IndexedPath(vec![Default::default(); 6]),
            },
            signatures: vec![(ValidatorIndex(0), Signature([0; 64]))],
        };
        certificate.signature = CertificateSignature::Batch(vec![group; MAX_MEMBERS]);
        let block = block_of(&Submission::Acknowledgement(certificate), BLOCK_SUBMISSIONS);
        // The limit is on the submissions written out, which a table of votes would shorten.
        let written_out = block.items.iter().map(|it| it.to_bytes().len()).sum::<usize>();
        assert!(!fits(&block) && size(&block) == Block::default().to_bytes().len() + written_out);
    }
}
