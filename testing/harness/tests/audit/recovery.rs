//! A destination adopts a recovery whose committee no handover names.

use tidewater_harness::audit::{BlockVerifier, Findings, Ledger};
use tidewater_ledger_rpc::pb::FinalBlock;
use tidewater_ledger_state::{Block, Item, UncachedVerifier};
use tidewater_protocol::{
    Encode, Height, LedgerId, MemoryTree, Submission,
    testing::{Testnet, adoption, finalize},
};

use crate::in_memory_run::{books, committee, network};

#[test]
fn a_message_under_an_adopted_committee_is_proven() {
    let (network, to) = (network(), LedgerId(1));
    let mut source = Testnet { genesis: (**network.genesis()).clone() }.source(LedgerId(0));
    source.send(to, b"a message");
    let proof = source.recover(&committee(10..17));
    let submissions = [
        Submission::Adoption(adoption(to, &proof, source.resumption(to, 0, &MemoryTree::new()))),
        Submission::Delivery(source.delivery(&proof.signed_header.header.checkpoint(), to, 0..1)),
    ];
    let mut books = books(&network, to);
    let (parent, items) = (books.header().block, submissions.map(Item::from).into());
    let block = Block { parent, height: Height(1), items, ..Block::default() };
    let executed = books.execute(&block, &mut UncachedVerifier);
    let served = FinalBlock {
        finality: finalize(&executed.header).to_bytes(),
        entries: executed.events.salted().map(|it| it.to_bytes()).collect(),
        block: block.to_bytes(),
        lane: None,
    };

    let examiner = BlockVerifier::new(network.genesis().clone(), Vec::new());
    let (mut ledger, mut flaws) = (Ledger::new(to, 3), Findings::default());
    examiner.learn_committees(&served);
    ledger.append(examiner.examine(to, &served).unwrap(), &mut flaws).unwrap();
    assert_eq!((flaws.into_violations(), ledger.inboxes[0].messages.len()), (vec![], 1));
}
