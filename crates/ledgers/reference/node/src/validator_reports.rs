//! Applies the validators' clock readings and reports, which [`tidewater_server::poll_validators`]
//! collects.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_store::Lookup;
use tidewater_protocol::{Height, SignedHeader};
use tidewater_server::copy_check::Findings;
use tidewater_server::restore_check::{HeaderId, Polls, RestoreCheck};
use tidewater_server::{NeededSizes, PollListener};

use crate::replica::Replica;

/// The result of the restore check, which the rejoin protocol reads.
#[derive(Clone, Debug, Default)]
pub struct RestoreFindings {
    pub found: Findings,
    /// Whether the replica has no validators, as in some tests, and so assumes that no block is lost.
    pub is_waived: bool,
}

impl RestoreFindings {
    /// The findings of a replica without validators.
    pub fn waived() -> Self {
        let check = RestoreCheck::Current;
        Self {
            found: Findings { check, may_testify: true, ..Findings::default() },
            is_waived: true,
        }
    }
}

pub struct ReportListener {
    pub replica: Replica,
    pub findings: Arc<Mutex<RestoreFindings>>,
    pub waives_silence: bool,
}

impl PollListener for ReportListener {
    fn is_starting(&self) -> bool {
        let progress = &self.replica.progress;
        !progress.is_voting() || progress.lacks_voted_block()
    }

    fn waives_silence(&self) -> bool {
        self.waives_silence
    }

    fn on_clock_offset(&self, offset_ms: i64) {
        self.replica.clock.on_validators_clock(offset_ms);
    }

    fn on_wall_clock_error(&self, error_ms: i64) {
        self.replica.clock.on_wall_clock_error(error_ms);
    }

    fn on_committee_changed(&self) {
        self.findings.lock().found = Findings::default();
    }

    fn on_needed_sizes(&self, sizes: NeededSizes) {
        self.replica.ledger.store.keep_old_proofs_only_from(sizes);
    }

    fn has_header(&self, id: HeaderId) -> bool {
        let replica = &self.replica;
        match replica.ledger.store.header(id.height) {
            Ok(Lookup::Found(header)) => header.digest() == id.digest,
            // Heights fall back in a recovery, so a later era's header there is no ancestor.
            Ok(Lookup::Pruned) => id.era <= replica.ledger.state.read().header().era,
            Ok(Lookup::NotYet) => false,
            Err(error) => {
                replica.ledger.fail(error);
                false
            }
        }
    }

    fn own_proof(&self, height: Height) -> Option<SignedHeader> {
        self.replica.ledger.store.finality(height).ok()?.found()
    }

    fn on_reports(&self, polls: &Polls) {
        let Self { replica, findings, .. } = self;
        let era = replica.ledger.state.read().header().era;
        let found = Findings::new(polls, era, |id| self.has_header(id));
        *findings.lock() = RestoreFindings { found, is_waived: false };
    }
}
