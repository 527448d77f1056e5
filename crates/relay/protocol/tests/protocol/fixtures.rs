//! Test fixtures: a source, ledger 0, that has sent ledger 1 some messages.

use tidewater_protocol::testing::fuzz::{FORGED, LANE, body};
use tidewater_protocol::testing::{TestSource, Testnet};
use tidewater_protocol::*;

pub const TO: LedgerId = LANE.destination;

/// A source that has sent `count` true messages, and has no checkpoint yet.
pub fn source(net: &Testnet, count: u64) -> TestSource {
    let mut source = net.source(LANE.source);
    send(&mut source, count);
    source
}

pub fn send(source: &mut TestSource, count: u64) {
    for _ in 0..count {
        source.send(TO, &body(source.tree(TO).size()));
    }
}

/// A false history: `source`, and then `count` forged messages.
pub fn forge(source: &TestSource, count: u64) -> TestSource {
    let mut fork = source.clone();
    for _ in 0..count {
        fork.send(TO, FORGED);
    }
    fork
}

/// Any bodies, numbered from `first`.
pub fn run(lane: Lane, first: u64, bodies: &[&[u8]]) -> MessageBatch {
    let mut run = MessageBatchBuilder::new(lane, Sequence(first));
    bodies.iter().for_each(|body| _ = run.push(body));
    run.finish()
}

/// A copy of `value` with a change.
pub fn changed<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut value = value.clone();
    change(&mut value);
    value
}

/// The error's name in `docs/reference/protocol.md`.
pub fn name(error: &VerifyError) -> String {
    format!("{error:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// The indices of the offenders that the evidence names.
pub fn indices(verified: &VerifiedEvidence) -> Vec<u16> {
    verified.offenders().iter().map(|offender| offender.signer.0).collect()
}

/// A committee decoded from `members`, whose possession has not been checked.
pub fn unchecked_committee(members: &[ValidatorInfo]) -> Committee {
    Committee::from_bytes((members, RegisterEntries::default()).to_bytes()).unwrap()
}

/// The same, with the rules and the register of `net`.
pub fn unchecked_committee_in(net: &Testnet, members: &[ValidatorInfo]) -> Committee {
    let (genesis, seated) = (&net.genesis, unchecked_committee(members));
    genesis.committee_under(genesis.committee.rules(), &seated, Default::default()).unwrap()
}
