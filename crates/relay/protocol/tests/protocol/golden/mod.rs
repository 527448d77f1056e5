//! The golden vectors. Each case states the verdict that it expects, and the files in `vectors/`
//! must match byte for byte. `TIDEWATER_BLESS=1` rewrites them, which is a change of protocol.

mod address_records;
mod evidence;
mod finality;
mod governance;
mod joins;
mod lane_orders;
mod light_client;
mod message_proofs;
mod recoveries;
mod revisions;
mod rival_changes;
mod second_form;
mod steps;
mod switch;
mod tree;

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::network;
use tidewater_protocol::*;

use crate::fixtures::name;

fn path(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../vectors").join(file)
}

/// The vectors that are pinned in `file`.
pub fn read(file: &str) -> Value {
    serde_json::from_slice(&std::fs::read(path(file)).unwrap()).unwrap()
}

fn pin(file: &str, vectors: Value) {
    let text = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if std::env::var_os("TIDEWATER_BLESS").is_some() {
        std::fs::write(path(file), text).unwrap();
    } else {
        assert!(read(file) == vectors, "the bytes of vectors/{file} have changed");
    }
}

/// Inputs of one type, each with the result that `judge` gives.
struct Cases<J> {
    judge: J,
    cases: Vec<Value>,
}

impl<J: FnMut(Bytes) -> Result<Value, VerifyError>> Cases<J> {
    fn new(judge: J) -> Self {
        Self { judge, cases: Vec::new() }
    }

    #[track_caller]
    fn valid(&mut self, about: &str, input: &impl Encode) -> Value {
        let bytes = input.to_bytes();
        let result = (self.judge)(bytes.clone()).expect(about);
        self.cases.push(json!({ "about": about, "bytes": hex::encode(bytes), "valid": result }));
        result
    }

    #[track_caller]
    fn refused(&mut self, about: &str, error: &str, input: &impl Encode) {
        self.refused_bytes(about, error, &input.to_bytes());
    }

    #[track_caller]
    fn refused_bytes(&mut self, about: &str, error: &str, bytes: &[u8]) {
        let found = (self.judge)(Bytes::copy_from_slice(bytes)).expect_err(about);
        assert_eq!(name(&found), error, "{about}");
        self.cases.push(json!({ "about": about, "bytes": hex::encode(bytes), "refused": error }));
    }
}

#[test]
fn genesis_keeps_its_bytes() {
    let genesis = network().genesis;
    genesis.check().unwrap();
    let fields = serde_json::to_value(&genesis).unwrap();
    assert_eq!(serde_json::from_value::<Genesis>(fields.clone()).unwrap(), genesis);
    let (bytes, digest) = (hex::encode(genesis.to_bytes()), genesis.committee.digest());
    pin("genesis.json", json!({ "bytes": bytes, "fields": fields, "committee_digest": digest }));
}
