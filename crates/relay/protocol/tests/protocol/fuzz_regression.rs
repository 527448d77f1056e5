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

#[test]
fn no_mutation_of_the_vectors_of_rules_2_breaks_a_promise() {
    let mut rng = StdRng::seed_from_u64(4);
    for file in ["rows", "headers", "certificates", "tables", "light_client", "evidence", "files"] {
        for group in read(&format!("rules-2/{file}.json")).as_array().unwrap() {
            let genesis = hex::decode(group["genesis"].as_str().unwrap()).unwrap();
            let (genesis, seeds) =
                (Genesis::from_bytes(genesis.into()).unwrap(), cases(&group["cases"]));
            for round in 0..30 {
                let mut story = Vec::new();
                for seed in &seeds {
                    let input = if round == 0 { seed.clone() } else { mutate(seed, &mut rng) };
                    fuzz::decoders(&input);
                    fuzz::vote_table(&input);
                    fuzz::offline(&genesis, &input);
                    (input, seed).encode(&mut story);
                }
                fuzz::light_client(&genesis, &story);
            }
        }
    }
}

#[test]
fn no_mutation_gives_a_step_or_a_recovery_a_second_encoding() {
    let (genesis, mut rng) = (fuzz::network().genesis, StdRng::seed_from_u64(4));
    let groups = read("rules-2/committees.json");
    for change in groups.as_array().unwrap().iter().flat_map(|it| cases(&it["changes"])) {
        // The step follows the change's tag, its epoch and the outgoing committee's digest.
        let step = &change[1 + 8 + 32..];
        fuzz::step(&genesis, step);
        (0..40).map(|_| mutate(step, &mut rng)).for_each(|it| {
            fuzz::step(&genesis, &it);
            fuzz::decoders(&it);
        });
    }
    for order in cases(&read("rules-2/recoveries.json")["cases"]) {
        (0..40).for_each(|_| fuzz::decoders(&mutate(&order, &mut rng)));
    }
}

#[test]
fn no_mutation_of_a_key_proof_installs_keys_that_the_governors_have_not_signed() {
    let genesis = fuzz::network_under(tidewater_protocol::Rules::TWO).genesis;
    let mut rng = StdRng::seed_from_u64(5);
    for proof in cases(&read("rules-2/revisions.json")[0]["cases"]) {
        fuzz::key_proof(&genesis, &proof);
        (0..40).map(|_| mutate(&proof, &mut rng)).for_each(|it| {
            fuzz::key_proof(&genesis, &it);
            fuzz::decoders(&it);
        });
    }
}
