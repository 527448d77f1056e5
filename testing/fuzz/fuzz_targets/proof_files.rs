//! The bytes are read as each kind of proof that holds a ledger's events, under both rules.

#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use tidewater_host::{LaneLog, SourceReceipt};
use tidewater_ledger_state::{OutcomeProof, Receipt};
use tidewater_protocol::testing::fuzz;
use tidewater_protocol::{Decode, Encode, Genesis, Proof, Rules, WithAdmission};

static GENESIS: LazyLock<[Genesis; 2]> =
    LazyLock::new(|| [fuzz::network().genesis, fuzz::network_under(Rules::TWO).genesis]);

fn check<T: Proof, Verdict>(data: &[u8], verify: fn(&T, &Genesis) -> Verdict) {
    let Ok(file) = WithAdmission::<T>::from_bytes(Bytes::copy_from_slice(data)) else { return };
    assert_eq!(file.to_bytes(), data, "{:?}", T::PROVED);
    for genesis in GENESIS.iter().filter_map(|it| file.genesis(it).ok()) {
        verify(&file.proof, &genesis);
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    check(data, OutcomeProof::verify);
    check(data, Receipt::verify);
    check(data, SourceReceipt::verify);
    check(data, LaneLog::verify);
});
