//! The stand-in ledger as a pure state machine.
