//! Verifies message proofs offline, trusting nothing but genesis.
//!
//! Run it with `cargo run -p tidewater-protocol --example verify_message`. It reads the golden
//! vectors, which include forgeries. `tidewater proof` makes such proofs for a running network.

use std::error::Error;

use serde_json::Value;
use tidewater_protocol::{
    Bytes, Decode, Genesis, LightClient, MessageProof, RangeStatus, VerifyError,
};

fn main() -> Result<(), Box<dyn Error>> {
    let genesis: Value = serde_json::from_str(include_str!("../../../../vectors/genesis.json"))?;
    let genesis = Genesis::from_bytes(bytes_of(&genesis)?)?;
    genesis.check()?;

    let cases = include_str!("../../../../vectors/message_proofs.json");
    for case in serde_json::from_str::<Vec<Value>>(cases)? {
        match verify(&genesis, bytes_of(&case)?) {
            Ok(summary) => println!("valid    {}: {summary}", case["about"]),
            Err(error) => println!("invalid  {}: {error}", case["about"]),
        }
    }
    Ok(())
}

fn verify(genesis: &Genesis, bytes: Bytes) -> Result<String, VerifyError> {
    // One call verifies the handovers from genesis, the certificate and the Merkle proof.
    let proof = MessageProof::from_bytes(bytes)?;
    let (message, certificate) = proof.verify(genesis)?;
    let (id, body) = (message.id, String::from_utf8_lossy(&message.body));
    let sent = format!("{id} says {body:?}, sent by height {}", certificate.checkpoint().height);
    if proof.chain.recovery.is_some() {
        return Ok(format!("{sent}, if the source's governors are trusted"));
    }

    // A destination keeps a light client instead, which also enforces order and exactly-once delivery.
    let mut client = LightClient::new(genesis, id.lane);
    for handover in &proof.chain.handovers {
        client.apply_handover(handover, genesis)?;
    }
    Ok(match client.accept_delivery(&proof.delivery.prove()?, &certificate)? {
        RangeStatus::Fresh(_) => format!("{sent}; a new light client applies it"),
        RangeStatus::Gap { awaited } => {
            format!("{sent}; a new light client first needs number {awaited}")
        }
        RangeStatus::AlreadyApplied => format!("{sent}; it was applied before"),
    })
}

fn bytes_of(case: &Value) -> Result<Bytes, Box<dyn Error>> {
    let text = case["bytes"].as_str().ok_or("the vector has no bytes")?;
    Ok(hex::decode(text).map_err(|error| error.to_string())?.into())
}
