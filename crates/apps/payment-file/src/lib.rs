//! Files of payments, for `tidewater send file`. `docs/building/files.md` is the guide.
//!
//! A file is read whole or refused whole. Each [`Payment`] has an id, which pays once from one
//! account. A database keeps those ids itself, and for a reference ledger the [`Journal`] does.

mod amounts;
mod journal;
mod outcome;
mod pain_001;
mod pain_002;
mod payments;
mod spreadsheet;
mod xml;

pub use amounts::DecimalMark;
pub use journal::{Attempt, Journal, Progress};
pub use outcome::{Outcome, Status};
pub use pain_001::{Initiation, Routing, read_pain_001};
pub use pain_002::{PAIN_002, write_pain_002};
pub use payments::{
    Invalid, MAX_FILE_BYTES, MAX_ID_BYTES, MAX_PAYMENTS, MAX_REFERENCE_BYTES, Payer, Payment,
    Recipient, check_sum, decode,
};
pub use spreadsheet::read_csv;
