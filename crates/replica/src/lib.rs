//! One replica of a stand-in ledger.
