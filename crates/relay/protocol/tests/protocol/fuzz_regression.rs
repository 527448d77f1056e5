//! The fuzz targets, on the golden vectors and on seeded mutations of them.

use rand::prelude::*;
use serde_json::Value;
use tidewater_protocol::testing::fuzz;
use tidewater_protocol::*;

use crate::golden::read;

fn cases(list: &Value) -> Vec<Bytes> {
    let bytes = |case: &Value| hex::decode(case["bytes"].as_str().unwrap()).unwrap().into();
    list.as_array().unwrap().iter().map(bytes).collect()
}

fn stories() -> Vec<Vec<Bytes>> {
    read("light_client.json")
        .as_array()
        .unwrap()
        .iter()
        .map(|story| cases(&story["steps"]))
        .collect()
}

fn mutate(seed: &[u8], rng: &mut StdRng) -> Bytes {
    let mut bytes = seed.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let start = rng.random_range(0..=bytes.len());
        let span = start..bytes.len().min(start + (1 << rng.random_range(0..6)));
        match rng.random_range(0..6) {
            0 => bytes[span].fill(0),
            1 => bytes[span].fill(0xff),
            2 => drop(bytes.drain(span)),
            3 => bytes.insert(start, rng.random()),
            4 => bytes.copy_within(..span.len(), start),
            _ => bytes
                .iter_mut()
                .skip(start)
                .take(1)
                .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        }
    }
    bytes.into()
}

#[test]
fn decoders_accept_only_what_they_would_write() {
    let mut seeds = stories().concat();
    // Without its tag, a submission is a delivery, a certificate, a handover and so on.
    seeds.extend(seeds.clone().iter().map(|submission| submission.slice(1..)));
    seeds.extend(
        ["finality.json", "message_proofs.json", "evidence.json"]
            .iter()
            .flat_map(|file| cases(&read(file))),
    );
    let genesis = fuzz::network().genesis;
    seeds.extend([genesis.to_bytes(), LightClient::new(&genesis, fuzz::LANE).to_bytes()]);
    let mut rng = StdRng::seed_from_u64(1);
    for seed in &seeds {
        fuzz::decoders(seed);
        (0..40).for_each(|_| fuzz::decoders(&mutate(seed, &mut rng)));
    }
}

#[test]
fn no_mutation_forges_a_message_proof_or_evidence() {
    let genesis = fuzz::network().genesis;
    let mut rng = StdRng::seed_from_u64(2);
    for seed in [cases(&read("message_proofs.json")), cases(&read("evidence.json"))].concat() {
        fuzz::offline(&genesis, &seed);
        (0..20).for_each(|_| fuzz::offline(&genesis, &mutate(&seed, &mut rng)));
    }
}

#[test]
fn no_mutation_or_reordering_fools_the_light_client() {
    let genesis = fuzz::network().genesis;
    let mut rng = StdRng::seed_from_u64(3);
    for story in stories().iter().cycle().take(60) {
        let mut input = Vec::new();
        for step in story {
            mutate(step, &mut rng).encode(&mut input);
            if rng.random_bool(0.2) { story.choose(&mut rng).unwrap() } else { step }
                .encode(&mut input);
        }
        fuzz::light_client(&genesis, &input);
    }
}
