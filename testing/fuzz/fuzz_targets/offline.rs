#![no_main]

use std::sync::LazyLock;

use tidewater_protocol::{Genesis, Rules};
use tidewater_protocol::testing::fuzz;

static GENESIS: LazyLock<[Genesis; 2]> =
    LazyLock::new(|| [fuzz::network().genesis, fuzz::network_under(Rules::TWO).genesis]);

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    GENESIS.iter().for_each(|genesis| fuzz::offline(genesis, data));
});
