//! What a ledger's replica keeps on disk.
