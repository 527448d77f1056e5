//! Benchmarks a delivery's verification against its lower bound: the same pairing and hashes alone.
//! The two alternate, so that a busy machine slows both alike. It exits with an error if a bound is
//! missed.

use std::error::Error;
use std::hint::black_box;
use std::ops::Range;
use std::time::{Duration, Instant};

use blst::{BLST_ERROR, min_pk};
use sha2::{Digest as _, Sha256};
use tidewater_protocol::testing::{Testnet, certify};
use tidewater_protocol::*;

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const LANE_SIZE: u64 = 12_000_000;
const FIRST: u64 = 5_555_555;
const COUNT: u64 = 1_000;
const BODY: [u8; 200] = [7; 200];
const ROUNDS: usize = 1_000;
const SUITE: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

type Outcome<T> = Result<T, Box<dyn Error>>;

fn main() -> Outcome<()> {
    let net = Testnet::new(40, 6);
    let committee = &net.genesis.committee;
    let leaf = |i| MessageId { lane: LANE, sequence: Sequence(i) }.leaf_hash(&BODY);
    let tree: MemoryTree = (0..LANE_SIZE).map(leaf).collect();
    let mut checkpoint = net.source(LANE.source).cut().checkpoint();
    checkpoint.edit_rows(|rows| rows.outbound[LANE.destination.index()] = tree.head());
    let certificate = certify(&checkpoint, committee);
    let delivery = |range: Range<u64>| -> Outcome<Delivery> {
        let mut run = MessageBatchBuilder::new(LANE, Sequence(range.start));
        range.for_each(|_| _ = run.push(&BODY));
        let batch =
            BatchWithProof::build(&tree, run.finish(), LANE_SIZE).ok_or("outside the lane")?;
        Ok(Delivery { certificate: certificate.clone(), batch })
    };
    let bytes = delivery(FIRST..FIRST + COUNT)?.to_bytes();
    let single = MessageProof { chain: Chain::EMPTY, delivery: delivery(FIRST..FIRST + 1)? };
    single.verify(&net.genesis)?;

    let client = LightClient::new(&net.genesis, LANE);
    let prove = || Ok(Delivery::from_bytes(bytes.clone())?.prove()?);
    let verify = || {
        let proven: Outcome<ProvenDelivery> = prove();
        let certificate = &proven?.delivery().certificate.clone();
        Ok(certificate.verify(client.committee_for(&certificate.checkpoint)?)?)
    };

    let keys = certificate.signers.iter().map(|signer| committee.members()[signer.index()].key);
    let keys: Vec<_> =
        keys.flat_map(|key| min_pk::PublicKey::from_bytes(&key.to_bytes())).collect();
    let keys: Vec<_> = keys.iter().collect();
    let signature = min_pk::Signature::from_bytes(
        certificate.to_bytes().last_chunk::<96>().expect("an aggregate"),
    )
    .map_err(|_| "no point")?;
    let digest = checkpoint.digest();
    let bare_pairing = || match signature.fast_aggregate_verify(true, &digest.0, SUITE, &keys) {
        BLST_ERROR::BLST_SUCCESS => Ok(()),
        _ => Err("the floor's signature is invalid".into()),
    };
    let bare_hashing = || {
        for _ in 0..COUNT {
            black_box(Sha256::digest(black_box([0; 13 + BODY.len()])));
            black_box(Sha256::digest(black_box([1; 65])));
        }
        Ok(())
    };

    let mut samples = [const { Vec::new() }; 4];
    for _ in 0..ROUNDS {
        let round = [time(verify)?, time(prove)?, time(bare_pairing)?, time(bare_hashing)?];
        samples.iter_mut().zip(round).for_each(|(samples, took)| samples.push(took));
    }
    let [whole, hashing, pairing_floor, hashing_floor] = samples.map(median_micros);

    println!("{COUNT} messages of 200 bytes, from a lane of {LANE_SIZE}, signed by 27 of 40");
    println!(
        "  decode and verify      {whole:7.0} µs; floor {:.0} µs",
        pairing_floor + hashing_floor
    );
    println!("  without the signature  {hashing:7.0} µs; floor {hashing_floor:.0} µs");
    let per_message = (bytes.len() - COUNT as usize * BODY.len()) as f64 / COUNT as f64;
    println!(
        "  all but the bodies     {per_message:7.2} bytes a message, of which 4 are its length"
    );
    let bounds = [
        ("time over the floor", whole / (pairing_floor + hashing_floor), 1.5),
        ("proof bytes a message", per_message - 4.0, 3.0),
        ("one message's proof", (single.to_bytes().len() - BODY.len()) as f64, 1500.0),
    ];
    bounds
        .iter()
        .for_each(|(what, found, most)| println!("  {what:22} {found:7.2}; at most {most}"));
    let missed = bounds.iter().find(|(_, found, most)| found > most);
    missed.map_or(Ok(()), |(what, ..)| Err(format!("missed: {what}").into()))
}

fn time<T>(work: impl Fn() -> Outcome<T>) -> Outcome<Duration> {
    let start = Instant::now();
    black_box(work()?);
    Ok(start.elapsed())
}

fn median_micros(mut samples: Vec<Duration>) -> f64 {
    samples.sort();
    samples[samples.len() / 2].as_secs_f64() * 1e6
}
