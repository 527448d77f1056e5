//! The restore check at the start of each session, and the `Diagnostics` service that reports it.
//!
//! The agent commits and signs nothing until n - f validators confirm that the store has every header
//! that they know, and the store also has the last step of this agent's journal. If it lacks one, the
//! owner's [replay](crate::replay) brings it forward. If nothing shows what the agent last signed, the
//! operator's word can stand in.
//! A ledger that has [provably forked](Polls::is_forked) needs only its own branch.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_connector::pb::{self, Memory, diagnostics_server::Diagnostics};
use tidewater_net::async_trait;
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_protocol::{Digest, Height, SignedHeader, VerifiedHeader};
use tidewater_server::restore_check::{Finality, HeaderId, Polls, Report, RestoreCheck};
use tidewater_server::{
    FinalChain, LiveState, NeededSizes, PollListener, copy_check, report_loss, testify,
};
use tokio::sync::watch;

use crate::journal::Tip;
use crate::ledger::AgentLedger;
use crate::proof::Proof;
use crate::{Config, alerts};

#[derive(Default)]
struct Findings {
    check: RestoreCheck,
    /// Whether the ledger may go on.
    has_passed: bool,
    /// See [`Polls::may_testify`].
    may_testify: bool,
    /// The height of a signed header that the store lacks.
    lost: Option<Height>,
    /// Whether too few validators have their logs for the operator's word to count.
    word_is_barred: bool,
}

/// What an agent knows of its own signatures.
pub struct OwnRecord {
    pub last_signed: Option<VerifiedHeader>,
    /// It is later than `last_signed` after a power cut, or if that file is lost.
    pub journal: Option<Tip>,
    pub proof: Proof,
}

impl OwnRecord {
    /// A sealer's chain is its record.
    pub const OF_SEALER: Self = Self { last_signed: None, journal: None, proof: Proof::OwnFiles };
}

impl Findings {
    /// Whether nobody knows of a loss, and yet the ledger may not go on.
    fn is_unproven(&self) -> bool {
        matches!(self.check, RestoreCheck::Current) && !self.has_passed
    }
}

/// One session's restore check.
pub struct RestoreGate {
    ledger: AgentLedger,
    own: OwnRecord,
    /// [`Config::skip_validator_checks`].
    waives_silence: bool,
    findings: watch::Sender<Findings>,
    /// The digests of the headers that reports have named. A header that is not stored has none.
    digests: Mutex<HashMap<Height, Option<Digest>>>,
}

impl RestoreGate {
    pub fn new(ledger: AgentLedger, own: OwnRecord, config: &Config) -> Arc<Self> {
        let (findings, digests) = Default::default();
        let waives_silence = config.skip_validator_checks;
        Arc::new(Self { ledger, own, waives_silence, findings, digests })
    }

    /// Waits until the ledger may sign.
    pub async fn wait(&self) {
        _ = self.findings.subscribe().wait_for(|it| it.has_passed).await;
    }

    /// Waits until the check is complete, and only the operator's word is missing.
    pub async fn wait_until_unproven(&self) {
        _ = self.findings.subscribe().wait_for(|it| it.is_unproven() && it.lost.is_none()).await;
    }

    /// Waits until the store is known to lack a signed header, and returns that header's height.
    pub async fn wait_until_lost(&self) -> Height {
        let mut findings = self.findings.subscribe();
        let found = findings.wait_for(|it| it.lost.is_some()).await;
        found.ok().and_then(|it| it.lost).expect("the sender lives as long as self")
    }

    /// Whether the store is known to lack a signed header.
    pub fn has_found_loss(&self) -> bool {
        self.findings.borrow().lost.is_some()
    }

    /// Whether the store's history includes a header.
    fn has(&self, id: HeaderId) -> Result<bool, LedgerError> {
        let (era, height) = self.ledger.with_host(|host| (host.header().era, host.header().height));
        if id.era > era || id.height > height {
            return Ok(false);
        }
        let mut digests = self.digests.lock();
        let digest = match digests.get(&id.height) {
            Some(known) => *known,
            None => match self.ledger.read_header(id.height) {
                Err(LedgerError::Pruned) => None,
                found => Some(found?.digest()),
            },
        };
        digests.insert(id.height, digest);
        Ok(digest.is_none_or(|digest| digest == id.digest))
    }
}

impl PollListener for RestoreGate {
    fn is_starting(&self) -> bool {
        !self.findings.borrow().has_passed
    }

    fn waives_silence(&self) -> bool {
        self.waives_silence
    }

    fn on_clock_offset(&self, offset_ms: i64) {
        let skew_ms = self.ledger.max_clock_skew_ms();
        let correction_ms = if offset_ms.unsigned_abs() > skew_ms { offset_ms } else { 0 };
        if correction_ms != 0 && self.ledger.clock_correction_ms.load(Ordering::Relaxed) == 0 {
            tracing::warn!(
                correction_ms,
                "this machine's clock is wrong, so the validators' is used"
            );
        }
        self.ledger.clock_correction_ms.store(correction_ms, Ordering::Relaxed);
    }

    fn on_needed_sizes(&self, sizes: NeededSizes) {
        *self.ledger.agent.signed_from.lock() = sizes.into();
    }

    fn has_header(&self, id: HeaderId) -> bool {
        self.has(id).unwrap_or(false)
    }

    fn own_proof(&self, height: Height) -> Option<SignedHeader> {
        let signed = self.own.last_signed.as_ref().filter(|it| it.header().height == height);
        signed.map(|it| it.proof().clone())
    }

    fn on_reports(&self, polls: &Polls) {
        // The agent's own report can prove a loss, but does not count towards the quorum.
        let own = Report {
            signed: None,
            finality: self.own.last_signed.clone(),
            retired: true,
            memory: Memory::FromDisk,
        };
        let mut polls = polls.clone();
        polls.own.reports.push(own);
        let has_failed = std::cell::Cell::new(false);
        let has = |id| self.has(id).inspect_err(|_| has_failed.set(true)).unwrap_or(false);
        let (era, height) = self.ledger.with_host(|host| host.header().position());
        let is_lacked = |it: &Finality| it.id().era == era && !has(it.id());
        let own_lacked = self.own.last_signed.clone().map(Finality::Header).filter(is_lacked);
        let mut found = copy_check::Findings::new(&polls, era, has);
        found.check = match found.check {
            // A sealer that is behind has lost nothing: its chain will bring the block.
            RestoreCheck::Lacks(it) if self.ledger.agent.is_sealer() && it.id().height > height => {
                RestoreCheck::Undecided
            }
            check @ RestoreCheck::Lacks(_) => check,
            // A fork excuses only the other branch. The store must still have what this agent has signed.
            check => own_lacked.map_or(check, RestoreCheck::Lacks),
        };
        let in_journal =
            self.own.journal.map(|it| HeaderId { era, height: Height(it.step), digest: it.digest });
        let lacked = in_journal.filter(|it| !has(*it)).map(|it| it.height);
        let has_passed = found.is_current(self.own.proof.ground(lacked.is_some()));
        let word_is_barred = !found.is_current(self.own.proof.with_word().ground(false));
        let copy_check::Findings { check, may_testify, .. } = found;
        let lost = match &check {
            RestoreCheck::Lacks(lost) => Some(lost.id().height).max(lacked),
            _ => lacked,
        };
        let may_testify = may_testify && lost.is_none();
        if has_failed.get() || !self.is_starting() {
            return;
        }
        self.ledger.agent.metrics.blocks_lost.set(lost.is_some().into());
        self.findings.send_replace(Findings {
            check,
            has_passed,
            may_testify,
            lost,
            word_is_barred,
        });
    }

    fn on_committee_changed(&self) {}
}

#[async_trait]
impl Diagnostics for RestoreGate {
    async fn condition(
        &self,
        _: Request<pb::ConditionRequest>,
    ) -> Result<Response<pb::ConditionReply>, Status> {
        let findings = self.findings.borrow();
        let check = Some(&findings.check).filter(|_| !findings.has_passed);
        let (lost, silent) = match check {
            Some(RestoreCheck::Lacks(lost)) => (Some(lost), [].as_slice()),
            Some(RestoreCheck::AwaitsLedgers(silent)) => (None, silent.as_slice()),
            _ => Default::default(),
        };
        let reply = pb::ConditionReply {
            word_is_barred: findings.is_unproven() && findings.word_is_barred,
            awaits_validators: matches!(
                check,
                Some(RestoreCheck::Undecided | RestoreCheck::AwaitsLedgers(_))
            ),
            awaits_ledgers: silent.iter().map(|it| it.0.into()).collect(),
            height: self.ledger.signed_height().0,
            clock_error_ms: self.ledger.clock_error_ms(),
            unproven: findings.is_unproven(),
            voting: self.ledger.is_ready(),
            ..report_loss(&self.ledger, lost)
        };
        Ok(Response::new(alerts::add_to(reply, &self.ledger.agent)))
    }

    async fn witness(
        &self,
        request: Request<pb::WitnessRequest>,
    ) -> Result<Response<pb::WitnessReply>, Status> {
        let is_complete = self.findings.borrow().may_testify;
        Ok(Response::new(testify(&self.ledger, is_complete, request.into_inner())))
    }
}
