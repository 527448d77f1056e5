//! Applies the validators' clock readings and reports, which [`tidewater_server::poll_validators`]
//! collects.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_state::LedgerState;
use tidewater_ledger_store::Lookup;
use tidewater_protocol::Attestation;
use tidewater_server::restore_check::{HeaderId, Polls, RestoreCheck};
use tidewater_server::{NeededSizes, PollListener};

use crate::replica::Replica;

/// The result of the restore check, which the rejoin protocol reads.
#[derive(Clone, Debug, Default)]
pub struct RestoreFindings {
    pub check: RestoreCheck,
    /// See [`Polls::may_testify`].
    pub may_testify: bool,
    /// See [`Polls::permit_word`].
    pub is_word_permitted: bool,
    /// Whether the replica has no validators, as in some tests, and so assumes that no block is lost.
    pub is_waived: bool,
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
        let mut findings = self.findings.lock();
        (findings.check, findings.may_testify, findings.is_word_permitted) = Default::default();
    }

    fn on_needed_sizes(&self, sizes: NeededSizes) {
        self.replica.ledger.store.keep_old_proofs_only_from(sizes);
    }

    fn on_reports(&self, polls: &Polls) {
        let Self { replica, findings, .. } = self;
        let era = replica.ledger.state.read().header().era;
        let has = |id: HeaderId| match replica.ledger.store.header(id.height) {
            Ok(Lookup::Found(header)) => header.digest() == id.digest,
            // Heights fall back in a recovery, so a later era's header there is no ancestor.
            Ok(Lookup::Pruned) => id.era <= era,
            Ok(Lookup::NotYet) => false,
            Err(error) => {
                replica.ledger.fail(error);
                false
            }
        };
        let (is_word_permitted, may_testify) =
            (polls.permit_word(era, has), polls.may_testify(era, has));
        // The validators may hold the other branch of a proven fork. Its lanes are frozen, so the ledger
        // may go on with its own data, which it must do to be recovered.
        let is_forked = has_forked(&replica.ledger.state.read());
        let has = |id: HeaderId| (is_forked && id.era == era) || has(id);
        let check = polls.check(era, has);
        *findings.lock() =
            RestoreFindings { check, may_testify, is_word_permitted, is_waived: false };
    }
}

/// Whether the ledger holds evidence that its replicas have signed two branches in its present era.
fn has_forked(state: &LedgerState) -> bool {
    let own = (state.header().ledger, state.header().era);
    let is_own_header = |it: &Attestation| matches!(it, Attestation::Header(signed) if (signed.header.ledger, signed.header.era) == own);
    state
        .relay_state()
        .evidence()
        .iter()
        .any(|it| is_own_header(&it.first) && is_own_header(&it.second))
}
