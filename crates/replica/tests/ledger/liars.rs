//! What one lying replica of four cannot do to its ledger. Times here are simulated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use commonware_codec::{DecodeExt, Encode as _};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Notarize, Vote};
use commonware_cryptography::sha256;
use tidewater_books::{Block, Transaction};
use tidewater_proof::testing::replica_key;
use tidewater_proof::{Decode, Digest};
use tidewater_replica::frame::{Frame, Question};
use tidewater_replica::{Channel, Seats};

use crate::rig::{HERE, Rig, play};

const LIAR: u16 = 3;

/// Messages that the ledger has sent, by its newest sealed header.
fn sent(rig: &Rig) -> u64 {
    rig.replica(0).tip().borrow().as_ref().unwrap().finality.header().outbound[1].size
}

/// `transaction` under another nonce, which its signature does not cover.
fn forged(transaction: &Transaction, nonce: u64) -> Transaction {
    let mut bytes = transaction.bytes().to_vec();
    bytes[10..18].copy_from_slice(&nonce.to_be_bytes());
    Transaction::from_bytes(bytes.into()).unwrap()
}

#[test]
fn badly_signed_forwarded_transactions_never_count_and_hold_up_nothing() {
    play(async |rig| {
        rig.pay_through(0).await;
        let model = rig.transfer();
        for round in 0..4 {
            // More frames than are checked on arrival, with the nonces that the payer uses next.
            for frame in 0..6 {
                let nonces = (0..10).map(|step| 3 + round + 10 * frame + step);
                let forgeries = nonces.map(|nonce| forged(&model, nonce)).collect::<Vec<_>>();
                let forwarded = forgeries.into_iter().chain([model.clone()]).collect();
                rig.inject(LIAR, &Frame::Forward(forwarded));
            }
            rig.pay_through(0).await;
        }
        rig.sleep(2000).await;
        assert_eq!(sent(rig), 6);
        assert!((0..4).all(|index| rig.replica(index).pending() == 0));
    });
}

#[test]
fn a_few_small_transactions_cannot_keep_many_large_frames_in_memory() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.tamper(|_, _, _| None);
        let padding = vec![rig.transfer_with(vec![0; 60 << 10].into()); 280];
        for _ in 0..8 {
            let forwarded = [vec![rig.transfer()], padding.clone()].concat();
            rig.inject(LIAR, &Frame::Forward(forwarded));
            rig.sleep(100).await;
        }
        // The padding, and one transaction from each of the three frames that fit in 64 MiB.
        assert_eq!(rig.replica(0).pending(), 4);
    });
}

/// The liar leads, and greets without end. Its blocks hold no transaction, and cut only if it `cuts`.
async fn a_payment_is_checkpointed_though_a_liar_leads(rig: &mut Rig, cuts: bool) {
    rig.pay_through(0).await;
    for deposed in 0..LIAR {
        (0..4).for_each(|index| rig.replica(index).depose(deposed));
        rig.sleep(100).await;
    }
    assert_eq!(*rig.replica(0).leader().borrow(), LIAR);
    let seats = Seats::new(&rig.network.genesis, HERE, &replica_key(HERE, LIAR)).unwrap();
    let (mut shown, (made, swapped)) = (BTreeMap::new(), sync_channel(64));
    rig.tamper(move |from, to, frame| match frame {
        Frame::Forward(_) if to == LIAR => None,
        Frame::Ask(_, Question::Status(None)) if from == LIAR => None,
        Frame::Block(block) if from == LIAR && !cuts => {
            let parent = shown.get(&block.parent).copied().unwrap_or(block.parent);
            let uncut = Arc::new(Block { cut: false, parent, ..Block::clone(&block) });
            made.try_send(uncut.clone()).unwrap();
            shown.insert(block.digest(), uncut.digest());
            Some(Frame::Block(uncut))
        }
        Frame::Engine(Channel::Votes, ref vote) if from == LIAR => {
            let vote = Vote::<Scheme, sha256::Digest>::decode(vote.clone()).unwrap();
            let Vote::Notarize(Notarize { mut proposal, .. }) = vote else { return Some(frame) };
            let Some(uncut) = shown.get(&Digest(proposal.payload.0)) else { return Some(frame) };
            proposal.payload.0 = uncut.0;
            let vote = Vote::Notarize(Notarize::sign(seats.scheme(), proposal).unwrap());
            Some(Frame::Engine(Channel::Votes, vote.encode()))
        }
        _ => Some(frame),
    });
    let mut sealed = rig.replica(0).sealed();
    for greeting in 0..2000 {
        rig.inject(LIAR, &Frame::Ask(0, Question::Status(Some(greeting))));
        // The liar's own replica must know what was proposed in its name, or it would fall behind.
        swapped.try_iter().for_each(|block| rig.inject(0, &Frame::Block(block)));
        if greeting == 500 {
            let transfer = rig.transfer();
            rig.replica(0).submit(vec![transfer]).await;
        }
        rig.sleep(1).await;
        while let Ok(tip) = sealed.try_recv() {
            let header = tip.finality.header();
            if header.is_checkpoint && header.outbound[1].size == 2 {
                return;
            }
        }
    }
    panic!("no checkpoint covers the payment, and {} messages are sent", sent(rig));
}

#[test]
fn a_liar_that_makes_every_cut_cannot_keep_transactions_out() {
    play(async |rig| a_payment_is_checkpointed_though_a_liar_leads(rig, true).await);
}

#[test]
fn a_leader_that_never_cuts_cannot_stop_checkpoints() {
    play(async |rig| a_payment_is_checkpointed_though_a_liar_leads(rig, false).await);
}
