//! The audit: compares what clients sent and were told with what the ledgers hold.
//!
//! [`survey`] reads the replicas through their public API and verifies every proof again, without
//! the code that executed the blocks. Of a PostgreSQL ledger it reads the agent and the tables,
//! and of an EVM ledger a sealer and the chain. [`judge`] then compares, and does no I/O.
//!
//! It assumes that the load has stopped, and that each ledger's whole history is in the [`Archive`]
//! or within the retention of some replica. Otherwise the audit fails and says that it could not be
//! made. It does not follow a recovery that moved a cursor back, and reports one as messages
//! applied out of order.

mod archive;
mod block_verifier;
mod chain_logs;
mod conservation;
mod database;
mod destination;
mod evidence;
mod findings;
mod ledger_contents;
mod limits;
mod outbox;
mod parts;
mod replica;
mod source;
mod survey;
mod tables;

use std::collections::BTreeSet;

use rayon::prelude::*;
use serde::Serialize;
use tidewater_net::{Network, NodeName, ValidatorEntry};
use tidewater_protocol::LedgerId;

pub use archive::Archive;
pub use block_verifier::{BlockVerifier, VerifiedBlock};
pub use findings::{Findings, Promise, Violation};
pub use ledger_contents::{
    DeliveryBytes, ExecutedTransaction, Inbox, Kind, Ledger, LedgerContents, MessageSummary,
    ReplicaReport,
};
pub use replica::replica_names;
pub use survey::{clocks, standings, survey, survey_part};
pub use tables::{ReceivedRow, SendRow, Tables};

use crate::record::Record;

/// What the auditor knows about a run, besides its records.
#[derive(Clone, Debug, Default)]
pub struct RunContext {
    /// The nodes that were ever Byzantine.
    pub byzantine: BTreeSet<NodeName>,
    /// The members of later committees, since evidence shows them only by their keys.
    pub later_members: Vec<ValidatorEntry>,
    /// The ledgers whose keys an attacker held. Only what the others hold is judged.
    pub captured: BTreeSet<LedgerId>,
    /// Whether evidence was asked for. Then a frozen lane need not deliver.
    pub evidence_expected: bool,
    /// Whether others have used the network too, so that messages may be in no record.
    pub shared: bool,
    /// Whether replicas may be behind, because a partition is still in force.
    pub partitioned: bool,
}

/// An audit's result.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Audit {
    /// The promises that were broken.
    pub violations: Vec<Violation>,
    /// What could not be read. If there is any, nothing was compared, and only failed proofs are violations.
    pub unread: Vec<String>,
    /// Proven conflicts between two certificates.
    pub conflicts: usize,
    /// Everyone whom any evidence names.
    pub convicted: BTreeSet<String>,
    /// The lanes that evidence has frozen.
    pub frozen: Vec<String>,
    /// Messages that a committee beyond its tolerance forged, and that were applied.
    pub forged_messages: u64,
    /// By asset, the value that they made, less the value that they displaced.
    pub forged_value: Vec<i128>,
    /// The highest position that any ledger had with any source, in any asset.
    pub highest_position: i128,
    /// Transfers that a cap refused, and refunds that went to a suspense account.
    pub over_cap: u64,
    /// Messages applied on all lanes, with refunds.
    pub messages: u64,
    /// The refunds among the messages sent.
    pub refunds: u64,
    /// Transactions that their source rejected because a lane was full.
    pub lane_full: u64,
    /// The replicas that were read.
    pub replicas: usize,
    /// Those among them that no longer hold their first blocks.
    pub partial_replicas: Vec<NodeName>,
}

impl Audit {
    /// Each reason why the audit is not clean, in words.
    pub fn failures(&self) -> impl Iterator<Item = String> {
        let unread = self.unread.iter().map(|what| format!("could not audit {what}"));
        unread.chain(self.violations.iter().map(ToString::to_string))
    }
}

/// All that a check may look at.
#[derive(Clone, Copy)]
struct AuditInputs<'a> {
    network: &'a Network,
    records: &'a [Record],
    contents: &'a LedgerContents,
    run_context: &'a RunContext,
}

impl AuditInputs<'_> {
    fn is_captured(&self, ledger: LedgerId) -> bool {
        self.run_context.captured.contains(&ledger)
    }

    /// Whether more validators lied than the committee tolerates.
    fn committee_is_lost(&self) -> bool {
        let is_validator = |name: &&NodeName| matches!(name, NodeName::Validator(_));
        let byzantine = self.run_context.byzantine.iter().filter(is_validator).count();
        byzantine > self.network.genesis().committee.faults()
    }
}

/// Checks every promise. The records must have been [resolved](Record::resolve).
pub fn judge(
    network: &Network,
    records: &[Record],
    contents: &LedgerContents,
    run_context: &RunContext,
) -> Audit {
    let case = AuditInputs { network, records, contents, run_context };
    let mut findings = contents.flaws.clone();
    // A message whose source was not read would look forged.
    if !contents.unread.is_empty() {
        let (violations, unread) = (findings.into_violations(), contents.unread.clone());
        return Audit { violations, unread, ..Audit::default() };
    }
    let honest = contents.ledgers.par_iter().filter(|ledger| !case.is_captured(ledger.id));
    let by_ledger = honest.flat_map(|ledger| {
        [source::check, destination::check, database::check, conservation::check_balances]
            .into_par_iter()
            .map(move |check| {
                let mut findings = Findings::default();
                check(case, ledger, &mut findings);
                findings
            })
    });
    by_ledger.collect::<Vec<_>>().into_iter().for_each(|found| findings.absorb(found));
    for surprise in records.iter().flat_map(|record| &record.surprises) {
        findings.add(Promise::ExactlyOnce, || surprise.clone());
    }
    let honest = contents.ledgers.par_iter().filter(|ledger| !case.is_captured(ledger.id));
    let limited = honest.map(|ledger| {
        let mut findings = Findings::default();
        (limits::check(case, ledger, &mut findings), findings)
    });
    let (positions, found): (Vec<_>, Vec<_>) = limited.unzip();
    found.into_iter().for_each(|found| findings.absorb(found));
    let forged_value = conservation::check_conservation(case, &mut findings);
    let (conflicts, convicted) = evidence::check(case, &mut findings);

    let lanes = || contents.lanes().map(|lane| (lane, contents.inbox(lane)));
    let witnesses = || contents.ledgers.iter().flat_map(|ledger| &ledger.witnesses);
    let sent = contents.lanes().flat_map(|lane| contents.outbox(lane));
    let forgeable = contents.lanes().filter(|lane| !case.is_captured(lane.source));
    let sendings = records.iter().flat_map(|record| &record.transactions);
    Audit {
        violations: findings.into_violations(),
        unread: Vec::new(),
        conflicts,
        convicted,
        frozen: lanes().filter(|(_, inbox)| inbox.frozen).map(|it| it.0.to_string()).collect(),
        forged_messages: forgeable.map(|lane| contents.forged(lane).count() as u64).sum(),
        forged_value,
        highest_position: positions.into_iter().max().unwrap_or(0),
        over_cap: lanes().map(|(_, inbox)| inbox.over_cap().count() as u64).sum(),
        messages: lanes().map(|(_, inbox)| inbox.messages.len() as u64).sum(),
        refunds: sent.filter(|gist| gist.kind == Kind::Refund).count() as u64,
        lane_full: sendings
            .filter(|it| it.answer == crate::record::TransactionOutcome::LaneFull)
            .count() as u64,
        replicas: witnesses().count(),
        partial_replicas: witnesses().filter(|it| it.first > 1).map(|it| it.name).collect(),
    }
}
