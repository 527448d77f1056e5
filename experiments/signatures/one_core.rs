//! What a vote and a certificate cost on one core, in whichever scheme the tree has.
//! `compare build` makes this an example of the `tidewater` crate.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_committee::Collector;
use tidewater_proof::*;

const LEDGERS: usize = 6;

fn main() -> Result<()> {
    [40, 200].into_iter().try_for_each(measure)
}

fn measure(seats: u16) -> Result<()> {
    let keys: Vec<_> = (0..seats).map(|_| VoteKey::from_seed(rand::random())).collect();
    let genesis = genesis(&keys)?;
    let (committee, checkpoint) = (&genesis.committee, checkpoint(&genesis));
    let sign = |seat: Seat| Vote::sign(checkpoint.clone(), seat, &keys[seat.index()]);
    let honest: Vec<_> = committee.seats().map(sign).collect();
    let mut spoiled = honest.clone();
    for vote in &mut spoiled[..committee.faults()] {
        vote.signature = keys[0].sign(&Digest::of(b"something else"));
    }
    let certify = |votes: &[Vote]| {
        let votes = votes[..committee.quorum()].iter().map(|vote| (vote.seat, &vote.signature));
        Certificate::aggregate(checkpoint.clone(), committee, votes).map(|it| it.to_bytes())
    };
    let verifies =
        |bytes: Bytes| Certificate::from_bytes(bytes).is_ok_and(|it| it.verify(committee).is_ok());
    let collects = |votes: &[Vote]| {
        let mut collector = Collector::new(&genesis, LedgerId(0), Epoch(0), committee.clone());
        for vote in votes {
            collector.on_vote(vote.seat, vote.clone());
            collector.poll(Duration::ZERO);
        }
        collector.height().is_some()
    };

    let certificate = certify(&honest)?;
    ensure!(!verifies(certify(&spoiled)?), "a spoiled certificate verified");
    for position in (0..certificate.len()).step_by(31) {
        let mut altered = certificate.to_vec();
        altered[position] ^= 1;
        ensure!(!verifies(altered.into()), "a certificate verified with byte {position} altered");
    }
    println!(
        "n={seats} µs: sign {} collect {} spoiled {} verify {}; bytes: vote {} certificate {}",
        micros(500, || sign(Seat(0)) == honest[0])?,
        micros(50, || collects(&honest))?,
        micros(3, || collects(&spoiled))?,
        micros(100, || verifies(certificate.clone()))?,
        honest[0].to_bytes().len(),
        certificate.len(),
    );
    Ok(())
}

/// The median time of work that must succeed.
fn micros(rounds: usize, work: impl Fn() -> bool) -> Result<u128> {
    let mut samples = Vec::new();
    for _ in 0..rounds {
        let start = Instant::now();
        ensure!(black_box(work()), "honest work failed");
        samples.push(start.elapsed());
    }
    samples.sort();
    Ok(samples[rounds / 2].as_micros())
}

fn genesis(keys: &[VoteKey]) -> Result<Genesis> {
    let identity = SigningKey::from_seed(rand::random()).verifying_key();
    let member = |(seat, key)| Member::new(format!("validator/{seat}"), key, identity, "".into());
    let ledger = LedgerKeys { replicas: Vec::new(), governors: Vec::new(), governor_quorum: 0 };
    Ok(Genesis {
        network: NetworkId(Digest(rand::random())),
        committee: Committee::new(keys.iter().enumerate().map(member).collect())?,
        ledgers: vec![ledger; LEDGERS],
        ordering: LedgerId(0),
    })
}

fn checkpoint(genesis: &Genesis) -> Checkpoint {
    Checkpoint {
        network: genesis.network,
        source: LedgerId(0),
        height: Height(1),
        block: Digest(rand::random()),
        epoch: Epoch(0),
        committee: genesis.committee.digest(),
        outbound: vec![TreeHead::empty(); LEDGERS],
        applied: vec![0; LEDGERS],
        next: None,
    }
}
