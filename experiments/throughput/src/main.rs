//! Microseconds a signature, by library and by the size of the batch. See journal/measurements/throughput.md.
//!
//! cargo run --release
//! cargo run --release --no-default-features
//! CARGO_CFG_CURVE25519_DALEK_BACKEND=avx512 cargo run --release --target-dir target/avx512

use std::hint::black_box;
use std::time::Instant;

use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as wide;
use commonware_parallel::Sequential;
use rand_chacha::rand_core::SeedableRng as _;
use rand_chacha_3::rand_core::SeedableRng as _;

/// An empty namespace, as the third library frames it, and a digest.
const MESSAGE: [u8; 33] = [0; 33];

/// The best of many tries, since the machine may be shared.
fn time(count: usize, mut work: impl FnMut()) -> f64 {
    let once = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6 / count as f64
    };
    (0..20 + 2000 / count).map(once).fold(f64::MAX, f64::min)
}

macro_rules! zebra {
    ($zebra:ident, $chacha:ident, $signed:expr) => {
        time($signed.len(), || {
            if let [(key, signature)] = $signed {
                let key = $zebra::VerificationKey::try_from(*key).unwrap();
                return key.verify(&(*signature).into(), &MESSAGE).unwrap();
            }
            let mut batch = $zebra::batch::Verifier::new();
            for (key, signature) in $signed {
                batch.queue((
                    $zebra::VerificationKeyBytes::from(*key),
                    (*signature).into(),
                    &MESSAGE,
                ));
            }
            batch.verify($chacha::ChaCha20Rng::from_seed([1; 32])).unwrap();
        })
    };
}

fn commonware(signed: &[([u8; 32], [u8; 64])]) -> f64 {
    time(signed.len(), || {
        let decode = |(key, signature): &([u8; 32], [u8; 64])| {
            let key = wide::VerifyingKey::decode(key.to_vec()).unwrap();
            (key, wide::Signature::decode(signature.to_vec()).unwrap())
        };
        let all = Vec::from_iter(signed.iter().map(decode));
        if let [(key, signature)] = &all[..] {
            return assert!(key.verify(b"", &MESSAGE[1..], signature));
        }
        assert!(wide::VerifyingKey::verify_batch(
            &mut rand_chacha::ChaCha20Rng::from_seed([1; 32]),
            &all,
            |_, (public_key, signature)| BatchEntry {
                namespace: b"",
                message: &MESSAGE[1..],
                public_key,
                signature,
            },
            &Sequential,
        ));
    })
}

fn main() {
    let sign = |number: u16| {
        let key = zebra4::SigningKey::from(std::array::from_fn::<u8, 32, _>(|i| {
            number.to_le_bytes()[i % 2]
        }));
        (zebra4::VerificationKeyBytes::from(&key).into(), key.sign(&MESSAGE).to_bytes())
    };
    let signed: Vec<([u8; 32], [u8; 64])> = (0..1024).map(sign).collect();
    println!("batch  zebra 4  zebra 5  commonware");
    for size in [1, 2, 3, 4, 8, 16, 32, 64, 200, 1024] {
        let signed = &signed[..size];
        let (four, five) =
            (zebra!(zebra4, rand_chacha_3, signed), zebra!(zebra5, rand_chacha, signed));
        println!("{size:5} {four:8.1} {five:8.1} {:8.1}", commonware(signed));
    }
    let four =
        time(1, || _ = black_box(zebra4::SigningKey::from(black_box([7; 32])).sign(&MESSAGE)));
    let five =
        time(1, || _ = black_box(zebra5::SigningKey::from(black_box([7; 32])).sign(&MESSAGE)));
    let wide = time(1, || {
        _ = black_box(wide::SigningKey::decode(vec![7; 32]).unwrap().sign(b"", &MESSAGE))
    });
    println!("deriving a key and signing: {four:.1} {five:.1} {wide:.1}");
}
