//! Ways to compute the root over 1,024 messages of 200 bytes. Run with `cargo run --release`.

use std::hint::black_box;
use std::time::Instant;

use sha2::digest::generic_array::GenericArray;
use sha2::{Digest as _, Sha256};

type Hash = [u8; 32];
const COUNT: usize = 1024;
const START: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

fn streamed(first: &[u8], second: &[u8]) -> Hash {
    Sha256::new().chain_update(first).chain_update(second).finalize().into()
}

/// Pads by hand, and compresses all blocks in one call.
fn padded(first: &[u8], second: &[u8]) -> Hash {
    let len = first.len() + second.len();
    let count = (len + 9).div_ceil(64);
    let mut bytes = [[0; 64]; 4];
    let flat = bytes.as_flattened_mut();
    flat[..first.len()].copy_from_slice(first);
    flat[first.len()..len].copy_from_slice(second);
    flat[len] = 0x80;
    flat[count * 64 - 8..count * 64].copy_from_slice(&(len as u64 * 8).to_be_bytes());
    let mut state = START;
    sha2::compress256(&mut state, &bytes.map(GenericArray::from)[..count]);
    state.map(u32::to_be_bytes).as_flattened().try_into().unwrap()
}

fn node(hash: impl Fn(&[u8], &[u8]) -> Hash, left: &Hash, right: &Hash) -> Hash {
    hash(&[1], [*left, *right].as_flattened())
}

/// Each leaf is folded into the frontier at once, so most hashes wait for the one before.
fn leaf_by_leaf(hash: impl Fn(&[u8], &[u8]) -> Hash + Copy, bodies: &[Vec<u8>]) -> Hash {
    let mut peaks: Vec<Hash> = Vec::new();
    for (index, body) in bodies.iter().enumerate() {
        let mut top = hash(&[0; 13], body);
        for _ in 0..index.trailing_ones() {
            top = node(hash, &peaks.pop().unwrap(), &top);
        }
        peaks.push(top);
    }
    peaks[0]
}

/// All leaves, then each level: neighbouring hashes are independent.
fn level_by_level(hash: impl Fn(&[u8], &[u8]) -> Hash + Copy, bodies: &[Vec<u8>]) -> Hash {
    let mut level: Vec<Hash> = bodies.iter().map(|body| hash(&[0; 13], body)).collect();
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| node(hash, &pair[0], &pair[1])).collect();
    }
    level[0]
}

fn floor(_: &[Vec<u8>]) -> Hash {
    for _ in 0..COUNT {
        black_box(Sha256::digest(black_box([0; 213])));
        black_box(Sha256::digest(black_box([1; 65])));
    }
    [0; 32]
}

fn main() {
    let bodies = vec![vec![7; 200]; COUNT];
    assert_eq!(leaf_by_leaf(streamed, &bodies), level_by_level(padded, &bodies));
    let ways: [(&str, fn(&[Vec<u8>]) -> Hash); 5] = [
        ("floor", floor),
        ("streamed, leaf by leaf", |bodies| leaf_by_leaf(streamed, bodies)),
        ("streamed, level by level", |bodies| level_by_level(streamed, bodies)),
        ("padded, leaf by leaf", |bodies| leaf_by_leaf(padded, bodies)),
        ("padded, level by level", |bodies| level_by_level(padded, bodies)),
    ];
    let mut samples = vec![Vec::new(); ways.len()];
    for _ in 0..1000 {
        for ((_, way), samples) in ways.iter().zip(&mut samples) {
            let start = Instant::now();
            black_box(way(black_box(&bodies)));
            samples.push(start.elapsed());
        }
    }
    for ((name, _), mut samples) in ways.into_iter().zip(samples) {
        samples.sort();
        println!("{name:26} {:4} ns a message", samples[500].as_nanos() / COUNT as u128);
    }
}
