//! Every timeout, pause and period of this crate. Only [`WITNESS_WAIT`] bears on safety.

use std::time::Duration;

/// How long a reply waits for the block whose state it shows to become final.
pub const FINALITY_WAIT: Duration = Duration::from_secs(2);
/// The least time between two batches of routine `Inbound` updates. Relayers' timeouts allow for it.
pub const INBOUND_BATCH_INTERVAL: Duration = Duration::from_millis(30);
/// How long a chunk of messages is reserved for the first relayer that claims it for upload.
pub const FIRST_CLAIM: Duration = Duration::from_millis(400);
/// How long a chunk is reserved for a second relayer once [`FIRST_CLAIM`] has passed, so that not
/// every relayer uploads it at once.
pub const SECOND_CLAIM: Duration = Duration::from_millis(100);
/// How long a relayer waits for its reply after an invalid submission.
pub const INVALID_SUBMISSION_PENALTY: Duration = Duration::from_millis(100);
/// The pause before evidence is offered to a full pool again.
pub const EVIDENCE_RETRY: Duration = Duration::from_millis(200);
/// How often the validators are asked for their clocks and newest headers.
pub const VALIDATOR_POLL: Duration = Duration::from_secs(60);
/// How long a validator may take to answer. Its clock is misread by at most half of this.
pub const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a starting ledger asks a silent validator again.
pub const VALIDATOR_RETRY: Duration = Duration::from_millis(200);
/// The pause before a running ledger that still lacks the validators' time asks a silent one again.
pub const CLOCK_RETRY: Duration = Duration::from_millis(500);
/// How long a starting ledger waits for the other ledgers if the validators' logs may be old copies.
pub const WITNESS_WAIT: Duration = Duration::from_secs(3);
/// How often a starting ledger compares the validators' reports with its growing history.
pub const RESTORE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// How often a relayer is told the ledger's time. In between, it counts on by its own clock.
pub const TIME_REPORT_INTERVAL: Duration = Duration::from_secs(1);
