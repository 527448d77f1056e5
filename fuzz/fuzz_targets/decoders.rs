#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| tidewater_proof::testing::fuzz::decoders(data));
