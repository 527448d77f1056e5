#![no_main]

use std::sync::LazyLock;

use tidewater_protocol::Genesis;
use tidewater_protocol::testing::fuzz;

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| fuzz::network().genesis);

libfuzzer_sys::fuzz_target!(|data: &[u8]| fuzz::step(&GENESIS, data));
