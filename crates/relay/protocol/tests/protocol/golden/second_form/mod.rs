//! The vectors in `vectors/rules-2` for checkpoints, headers and all that carries them.

mod certificates;
mod evidence;
mod headers;
mod lanes;

use serde_json::{Value, json};
use tidewater_protocol::testing::Testnet;
use tidewater_protocol::*;

use super::{Cases, pin};

fn network() -> Testnet {
    testing::fuzz::network_under(Rules::TWO)
}

/// The bytes of `value` and of its opening.
fn opened(value: &impl Narrow) -> Raw {
    let mut bytes = Vec::new();
    value.encode_opened(&mut bytes);
    Raw(bytes)
}

/// Bytes that encode as themselves.
#[derive(Clone)]
struct Raw(Vec<u8>);

impl Encode for Raw {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(&self.0);
    }
}

/// The encoding of `value`, with `bytes` written over it at `offset`.
fn patched(value: &impl Encode, offset: usize, bytes: &[u8]) -> Raw {
    let mut all = value.to_bytes().to_vec();
    all[offset..][..bytes.len()].copy_from_slice(bytes);
    Raw(all)
}

impl<J: FnMut(Bytes) -> Result<Value, VerifyError>> Cases<J> {
    /// Adds the first case with a byte less and a byte more, and returns all as one group.
    fn group(mut self, about: &str, net: &Testnet) -> Value {
        let bytes = hex::decode(self.cases[0]["bytes"].as_str().unwrap()).unwrap();
        self.refused_bytes("truncated", "Malformed", &bytes[..bytes.len() - 1]);
        self.refused_bytes("extended", "Malformed", &[&bytes[..], &[0]].concat());
        json!({ "about": about, "genesis": hex::encode(net.genesis.to_bytes()), "cases": self.cases })
    }
}

fn pin_groups(name: &str, groups: impl IntoIterator<Item = Value>) {
    pin(&format!("rules-2/{name}.json"), groups.into_iter().collect());
}
