//! The Rust SDK, and the stand-in ledger as a source and a destination.
