//! The replicas serve altered blocks, and where they can, they all sign them.

use tidewater_harness::audit::Promise;
use tidewater_ledger_rpc::pb::FinalBlock;
use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{
    Decode, Delivery, Encode, Header, MessageBatch, SignedHeader, Submission,
    testing::{certify, certify_by, finalize, finalize_by},
};

use crate::in_memory_run::{InMemoryRun, committee};

fn header(block: &FinalBlock) -> Header {
    SignedHeader::from_bytes(block.finality.clone()).unwrap().header
}

/// Alters a delivery in ledger 1's last block, which is then finalized afresh.
fn broken_by(doctor: impl FnOnce(&mut Delivery)) -> Vec<Promise> {
    let mut run = InMemoryRun::played();
    let served = run.chains[1].last_mut().unwrap();
    let mut block = Block::from_bytes(served.block.clone()).unwrap();
    let Item::Submission(submission) = &mut block.items[0] else { panic!() };
    let Submission::Delivery(delivery) = &mut **submission else { panic!() };
    doctor(delivery);
    served.finality = finalize(&Header { block: block.digest(), ..header(served) }).to_bytes();
    served.block = block.to_bytes();
    run.broken(|_, _| ())
}

#[test]
fn a_block_that_is_not_final_or_not_whole_or_out_of_line_is_caught() {
    let doctors: [fn(&mut Vec<FinalBlock>); 5] = [
        |chain| chain[1].finality = finalize_by(&header(&chain[1]), 0..2).to_bytes(),
        |chain| chain[0].entries.truncate(1),
        |chain| chain[1].block = chain[2].block.clone(),
        |chain| drop(chain.remove(1)),
        |chain| {
            chain[1].finality = finalize(&Header { time_ms: 9, ..header(&chain[1]) }).to_bytes()
        },
    ];
    for doctor in doctors {
        let mut run = InMemoryRun::played();
        doctor(&mut run.chains[0]);
        assert!(run.contents().is_err());
    }
}

#[test]
fn finalizing_afresh_breaks_nothing_by_itself() {
    assert_eq!(broken_by(|_| ()), []);
}

#[test]
fn a_certificate_short_of_a_quorum_is_caught() {
    let broken = broken_by(|it| {
        it.certificate = certify_by(&it.certificate.checkpoint, &committee(0..7), 0..4)
    });
    assert!(broken.contains(&Promise::Certified));
}

#[test]
fn a_certificate_by_non_members_is_caught() {
    let broken =
        broken_by(|it| it.certificate = certify(&it.certificate.checkpoint, &committee(7..14)));
    assert!(broken.contains(&Promise::Certified));
}

#[test]
fn a_valid_certificate_of_a_block_that_is_not_final_is_caught() {
    let broken = broken_by(|delivery| {
        delivery.certificate.checkpoint.block.0[0] ^= 1;
        delivery.certificate = certify(&delivery.certificate.checkpoint, &committee(0..7));
    });
    assert_eq!(broken, [Promise::Certified]);
}

#[test]
fn a_body_that_the_range_proof_does_not_cover_is_caught() {
    let broken = broken_by(|Delivery { batch: excerpt, .. }| {
        let mut packed = excerpt.messages.packed().to_vec();
        *packed.last_mut().unwrap() ^= 1;
        excerpt.messages = MessageBatch::from_packed(
            excerpt.messages.lane(),
            excerpt.messages.first(),
            packed.into(),
        )
        .unwrap();
    });
    assert!(broken.contains(&Promise::Certified));
}
