//! Forks a real ledger with no message on either branch, and checks that a real signer stays on one
//! branch.
#![allow(clippy::unwrap_used)]

use std::io;
use std::sync::Arc;

use tidewater_ledger_state::{Block, LedgerConfig, LedgerState, UncachedVerifier};
use tidewater_protocol::SignError;
use tidewater_protocol::testing::{self, Testnet, vote_key};
use tidewater_protocol::*;
use tidewater_validator::{Signer, VoteLog, WalStorage, new_vote_log};

const SOURCE: LedgerId = LedgerId(0);

#[derive(Clone)]
struct Branch {
    books: LedgerState,
    trail: MemoryTree,
}

impl Branch {
    fn trunk(net: &Testnet) -> Self {
        let books = LedgerState::new(LedgerConfig::new(net.genesis.clone(), SOURCE, Bytes::new()));
        Self { books, trail: MemoryTree::new() }
    }

    /// Makes a checkpoint that changes no lane. Branches differ only in a recovery nonce.
    fn cut(&mut self, greeting: u64) -> VerifiedHeader {
        let Header { block: parent, height, .. } = *self.books.header();
        let (height, greetings) = (height.next(), vec![greeting]);
        let block = Block {
            parent,
            height,
            checkpoint_requested: true,
            recovery_nonces: greetings,
            ..Block::default()
        };
        let executed = self.books.execute(&block, &mut UncachedVerifier);
        executed
            .sent
            .iter()
            .flat_map(MessageBatch::leaf_hashes)
            .for_each(|leaf| self.trail.append(leaf));
        testing::finalize(&executed.header).verify(&self.books.config().genesis).unwrap()
    }

    /// Offers `block` with whatever proofs this branch can give.
    fn offer(&self, block: &VerifiedHeader, signer: &mut Signer) -> Result<(), SignError> {
        let asked = signer.on_header(block, &[]);
        let Err(SignError::MissingProofs(lanes)) = asked else { return asked };
        let prove = |(to, old, new): (LedgerId, TreeHead, TreeHead)| {
            (to, ConsistencyProof::build(&self.trail, old.size, new.size).unwrap())
        };
        signer.on_header(block, &Vec::from_iter(lanes.into_iter().map(prove)))
    }
}

/// A write-ahead log that is opened, and keeps nothing.
struct Blank;

impl WalStorage for Blank {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(new_vote_log(2))
    }

    fn write(&mut self, _: usize, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn signer(net: &Testnet, number: u16) -> Signer {
    let journal = VoteLog::open(Blank, &net.genesis).unwrap();
    Signer::new(&Arc::new(net.genesis.clone()), vote_key(number), journal.histories())
}

#[test]
fn a_validator_keeps_to_its_branch_though_the_lanes_of_both_are_the_same() {
    let net = Testnet::new(4, 2);
    let (mut chosen, mut other) = (Branch::trunk(&net), Branch::trunk(&net));
    let mut signer = signer(&net, 1);
    let first = chosen.cut(1);
    chosen.offer(&first, &mut signer).unwrap();

    other.cut(2);
    let (forked, next) = (other.cut(2), chosen.cut(1));
    assert!(matches!(other.offer(&forked, &mut signer), Err(SignError::MissingProofs(_))));
    chosen.offer(&next, &mut signer).unwrap();
}
