#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| tidewater_protocol::testing::fuzz::vote_table(data));
