#![no_main]

use std::sync::LazyLock;

use tidewater_protocol::testing::fuzz;
use tidewater_protocol::{Genesis, Rules};

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| fuzz::network_under(Rules::TWO).genesis);

libfuzzer_sys::fuzz_target!(|data: &[u8]| fuzz::key_proof(&GENESIS, data));
