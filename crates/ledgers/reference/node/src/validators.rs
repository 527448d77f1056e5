//! Applies the validators' clocks and reports, which [`tidewater_server::poll_validators`] collects.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_state::{Block, Item};
use tidewater_ledger_store::Lookup;
use tidewater_protocol::Era;
use tidewater_server::PollListener;
use tidewater_server::restore_check::{self, HeaderId, Report, RestoreCheck};

use crate::execution::candidate::{Candidate, era_after};
use crate::replica::Replica;

/// What a replica has learnt from the validators.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub check: RestoreCheck,
    /// The era of a governance recovery that waits in the pool, and after which the check passes.
    pub recovery: Option<Era>,
}

pub struct ReportListener {
    pub replica: Replica,
    pub findings: Arc<Mutex<Findings>>,
}

impl PollListener for ReportListener {
    fn is_starting(&self) -> bool {
        !self.replica.progress.is_voting()
    }

    fn on_clock_offset(&self, offset_ms: i64) {
        self.replica.clock.on_validators_clock(offset_ms);
    }

    fn on_committee_changed(&self) {
        self.findings.lock().check = RestoreCheck::Undecided;
    }

    fn on_reports(&self, reports: &[Report], quorum: usize) {
        let Self { replica: node, findings } = self;
        let has = |id: HeaderId| match node.ledger.store.header(id.height) {
            Ok(Lookup::Found(header)) => header.digest() == id.digest,
            Ok(Lookup::Pruned) => true,
            Ok(Lookup::NotYet) => false,
            Err(error) => {
                node.ledger.fail(error);
                false
            }
        };
        let check_in = |era| restore_check::check(reports.iter(), quorum, era, has);
        let era = node.ledger.state.read().header().era;
        let check = check_in(era);
        let passes =
            |later: &Era| *later > era && matches!(check_in(*later), RestoreCheck::Current);
        let recovery = era_after_waiting_submissions(node).filter(passes);
        let mut findings = findings.lock();
        (findings.check, findings.recovery) = (check, recovery);
    }
}

/// The era of the next header, if its block held the recovery that is in the pool.
fn era_after_waiting_submissions(node: &Replica) -> Option<Era> {
    let items =
        Vec::from_iter(node.mempool.lock().submissions.recoveries().cloned().map(Item::from));
    let parent = node.progress.executed();
    let (height, time_ms) = (parent.height.next(), node.clock.time_ms().max(parent.time_ms));
    let block = Block { parent: parent.digest, height, time_ms, items, ..Block::default() };
    let candidate =
        Candidate::new(&node.mempool, Some(block).filter(|it| !it.items.is_empty())?).ok()?;
    era_after(&node.ledger, &node.mempool, [&candidate])
}
