//! The errors of opening a log, and the kinds of damage that it can have.

use std::io;

/// Why a log cannot be opened. The file is unchanged.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum WalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("its format is version {found}, and this program reads only version {expected}")]
    UnknownVersion { found: u32, expected: u32 },
    #[error(
        "an earlier release wrote it, with version {found}, and only `tidewater upgrade` converts \
         it (see \"Upgrading\" in the changelog)"
    )]
    NotUpgraded { found: u32 },
    #[error("it is damaged: run the earlier release until this node votes again")]
    DamagedEarlier,
    #[error("it holds a record in a format that this program does not know")]
    UnknownRecord,
}

/// Damage that may have lost synced records.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Damage {
    #[error("its header is damaged")]
    Header,
    #[error("it holds {found} bytes, not {expected}")]
    Length { found: usize, expected: usize },
    #[error("record {0} is damaged")]
    Record(u64),
}
