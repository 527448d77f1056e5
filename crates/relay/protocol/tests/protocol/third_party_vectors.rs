//! Other projects' vectors, through our own code. They are read from `TIDEWATER_VECTORS`, and
//! skipped if that is unset.

use std::path::{Path, PathBuf};

use base64::prelude::*;
use serde_json::Value;
use tidewater_protocol::*;

/// Checks every file at or under `place`, of which there must be some.
fn each_file(place: &str, check: impl Fn(&Value) -> bool) {
    fn files(path: &Path) -> Vec<PathBuf> {
        match std::fs::read_dir(path) {
            Ok(entries) => entries.flat_map(|entry| files(&entry.unwrap().path())).collect(),
            Err(_) => vec![path.into()],
        }
    }
    let Some(folder) = std::env::var_os("TIDEWATER_VECTORS") else {
        return eprintln!("skipped: TIDEWATER_VECTORS is unset");
    };
    let files = files(&Path::new(&folder).join(place));
    assert!(!files.is_empty(), "{place} is empty");
    for file in files {
        let text = std::fs::read(&file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
        assert!(check(&serde_json::from_slice(&text).unwrap()), "{file:?}");
    }
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn hex(text: &Value) -> Bytes {
    hex::decode(text.as_str().unwrap().trim_start_matches("0x")).unwrap().into()
}

fn decode<T: Decode>(text: &Value) -> Option<T> {
    T::from_bytes(hex(text)).ok()
}

fn digest(text: &Value) -> Option<Digest> {
    Digest::from_bytes(BASE64_STANDARD.decode(text.as_str()?).ok()?.into()).ok()
}

fn head(size: &Value, root: &Value) -> Option<TreeHead> {
    Some(TreeHead { size: size.as_u64()?, root: digest(root)? })
}

/// Sorts an inclusion proof's hashes by side, as RFC 9162 section 2.1.3.2 walks them.
fn by_side(mut index: u64, mut last: u64, hashes: Vec<Digest>) -> RangeProof {
    let mut proof = RangeProof::default();
    for hash in hashes {
        while index == last && index != 0 && index & 1 == 0 {
            (index, last) = (index >> 1, last >> 1);
        }
        if index & 1 == 1 {
            proof.left.insert(0, hash)
        } else {
            proof.right.push(hash)
        }
        (index, last) = (index >> 1, last >> 1);
    }
    proof
}

#[test]
fn merkle_inclusion_vectors_pass() {
    let verify = |case: &Value| {
        let (index, head) = (case["leafIdx"].as_u64()?, head(&case["treeSize"], &case["root"])?);
        let hashes = items(&case["proof"]).iter().map(digest).collect::<Option<_>>()?;
        let proof = by_side(index, head.size.saturating_sub(1), hashes);
        proof.verify(index..index.saturating_add(1), [digest(&case["leafHash"])?], &head).ok()
    };
    each_file("rfc6962-merkle/inclusion", |case| verify(case).is_none() == case["wantErr"]);
}

#[test]
fn merkle_consistency_vectors_pass() {
    let verify = |case: &Value| {
        let proof =
            ConsistencyProof(items(&case["proof"]).iter().map(digest).collect::<Option<_>>()?);
        proof
            .verify(&head(&case["size1"], &case["root1"])?, &head(&case["size2"], &case["root2"])?)
            .ok()
    };
    each_file("rfc6962-merkle/consistency", |case| {
        // One valid case has roots of 12 bytes, which cannot be written here.
        let short_roots = case["wantErr"] == false && digest(&case["root1"]).is_none();
        verify(case).is_none() == case["wantErr"] || short_roots && case["size1"] == case["size2"]
    });
}

fn bls_verifies(keys: &[Value], message: &Value, signature: &Value) -> bool {
    let keys: Option<Vec<PublicKey>> = keys.iter().map(decode).collect();
    let signature = decode::<CompactSignature>(signature).and_then(|compact| compact.expand().ok());
    keys.zip(signature)
        .is_some_and(|(keys, signature)| signature.verify(&hex(message), &keys).is_ok())
}

#[test]
fn ethereum_verification_vectors_pass() {
    for folder in ["ethereum-bls12-381/verify", "ethereum-bls12-381/fast_aggregate_verify"] {
        each_file(folder, |case| {
            let input = &case["input"];
            let keys = input.get("pubkey").map_or(items(&input["pubkeys"]), std::slice::from_ref);
            bls_verifies(keys, &input["message"], &input["signature"]) == case["output"]
        });
    }
}

#[test]
fn ethereum_signing_and_aggregation_vectors_pass() {
    let gives = |case: &Value, signature: Option<VoteSignature>| {
        signature.map(|s| s.compact().to_bytes())
            == case["output"].as_str().map(|_| hex(&case["output"]))
    };
    each_file("ethereum-bls12-381/sign", |case| {
        let key = VoteKey::from_scalar(decode(&case["input"]["privkey"]).unwrap());
        gives(case, key.map(|key| key.sign(&decode(&case["input"]["message"]).unwrap())))
    });
    each_file("ethereum-bls12-381/aggregate", |case| {
        let expand = |text| decode::<CompactSignature>(text).unwrap().expand().unwrap();
        gives(
            case,
            VoteSignature::sum(&items(&case["input"]).iter().map(expand).collect::<Vec<_>>()),
        )
    });
}

#[test]
fn ethereum_key_vectors_pass_except_that_the_identity_is_no_key() {
    each_file("ethereum-bls12-381/deserialization_G1", |case| {
        let key = &case["input"]["pubkey"];
        let is_identity = hex(key)[0] & 0x40 != 0;
        decode::<PublicKey>(key).is_some() == (case["output"] == true && !is_identity)
    });
}

/// Checks each of Wycheproof's cases, given its group's key.
fn wycheproof(file: &str, agrees: impl Fn(&Value, &Value) -> bool) {
    each_file(file, |vectors| {
        for group in items(&vectors["testGroups"]) {
            for case in items(&group["tests"]) {
                assert!(agrees(&group["publicKey"]["pk"], case), "{case}");
            }
        }
        !items(&vectors["testGroups"]).is_empty()
    });
}

#[test]
fn wycheproof_bls_vectors_pass() {
    wycheproof("wycheproof-bls/bls_sig_g2_pop_verify_test.json", |key, case| {
        bls_verifies(std::slice::from_ref(key), &case["msg"], &case["sig"])
            == (case["result"] == "valid")
    });
}

/// The verdict on one signature, which must be the same alone and in a batch.
fn ed25519_verifies(key: &Value, message: Bytes, signature: &Value) -> bool {
    decode::<VerifyingKey>(key).zip(decode(signature)).is_some_and(|(key, signature)| {
        let alone = key.verify_raw(&message, &signature).is_ok();
        assert_eq!(verify_batch(&[(key, &message, signature); 2]), [alone; 2]);
        alone
    })
}

#[test]
fn wycheproof_ed25519_vectors_pass_under_zip215() {
    wycheproof("wycheproof-ed25519/ed25519_test.json", |key, case| {
        // Case 151 has a point that is not encoded canonically, which ZIP-215 allows.
        ed25519_verifies(key, hex(&case["msg"]), &case["sig"])
            == (case["result"] == "valid" || case["tcId"] == 151)
    });
}

#[test]
fn zip215_vectors_pass() {
    each_file("zip215/zip215.json", |cases| {
        let agrees = |c: &Value| {
            ed25519_verifies(&c["vk_bytes"], "Zcash".into(), &c["sig_bytes"]) == c["valid_zip215"]
        };
        !items(cases).is_empty() && items(cases).iter().all(agrees)
    });
}
