//! A ledger's light clients, its own committee history, its evidence log and its messages'
//! outcomes, and the queries on them.
//!
//! Only submissions change this state, never a transaction. A submission that is
//! rejected changes nothing.

mod chains;
mod closures;
mod confirmations;
mod earlier_layouts;
mod epochs;
mod era_ends;
mod era_log;
mod evidence_log;
mod history;
mod outcome_log;
mod outcomes;
mod past_restores;
mod peer_logs;
mod recorded;
mod resolved_refunds;
mod revisions;
mod submissions;
mod successors;
mod unconfirmed;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Addresses, AssetId, Attestation, Certificate, Committee, DecodeError, Delivery, Epoch,
    EpochState, Era, Evidence, Genesis, Header, Height, LedgerId, LightClient, Revision, Rules,
    Submission, VerifyError,
};

use crate::{Applied, Event, HostConfig, Payload, SendRequest, Verifier};
use closures::Closure;
use confirmations::Confirmations;
pub use earlier_layouts::UNFINISHED_RESTORE;
use epochs::Epochs;
pub use epochs::{EpochChange, EraStart, ScheduledRecovery};
pub use era_ends::{EraEnd, LaneEras};
pub use era_log::EraLog;
use evidence_log::EvidenceLog;
pub use history::History;
pub use outcome_log::{KEPT_REFUSALS, OutcomeLog};
use outcomes::LaneOutcomes;
pub use outcomes::settlement_position;
pub use past_restores::BackupSummary;
use past_restores::PastRestores;
use peer_logs::PeerLogs;
use resolved_refunds::ResolvedRefunds;
use revisions::RevisionLog;
pub use unconfirmed::LeafRun;

/// The state against which submissions are verified. Cloning is cheap.
#[derive(Clone)]
pub struct RelayState {
    config: Arc<HostConfig>,
    /// The light clients, by source. This ledger's own entry is a placeholder that never changes.
    clients: Vec<LightClient>,
    /// The size of each outbound lane when the last block ended.
    sent: Vec<u64>,
    epochs: Epochs,
    evidence_log: Arc<EvidenceLog>,
    /// The lanes that are not open, by peer.
    closures: BTreeMap<LedgerId, Closure>,
    outcomes: BTreeMap<LedgerId, LaneOutcomes>,
    confirmations: BTreeMap<LedgerId, Confirmations>,
    peer_logs: PeerLogs,
    resolved_refunds: ResolvedRefunds,
    /// The retired assets whose balances a recovery has moved, each with its successor.
    successors: BTreeMap<AssetId, AssetId>,
    past_restores: PastRestores,
    /// The heights of the operator's words that have no event yet, since rules 1 have none for them.
    pub(crate) unrecorded_words: Vec<Height>,
    revision_log: RevisionLog,
    /// The time of the last block that held evidence for which old messages must be retained.
    disputed_ms: Option<u64>,
    /// Whether the current block holds such evidence.
    extends_retention: bool,
    /// See [`Self::unsupported_rules`].
    unsupported_rules: Option<Rules>,
}

impl RelayState {
    pub(crate) fn new(config: Arc<HostConfig>) -> Self {
        let mut state = Self {
            clients: Vec::new(),
            sent: Vec::new(),
            epochs: Epochs::default(),
            evidence_log: Arc::default(),
            closures: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            peer_logs: PeerLogs::default(),
            resolved_refunds: ResolvedRefunds::default(),
            successors: BTreeMap::new(),
            past_restores: PastRestores::default(),
            unrecorded_words: Vec::new(),
            revision_log: RevisionLog::default(),
            disputed_ms: None,
            extends_retention: false,
            unsupported_rules: None,
            config,
        };
        state.add_light_clients();
        state
    }

    /// Takes the current committee's register, and returns the new configuration if it differs.
    /// This is the only way in which a ledger comes to trust another's first keys.
    pub(crate) fn grow(&mut self) -> Option<Arc<HostConfig>> {
        let (genesis, register) = (&self.config.genesis, &self.config.genesis.register);
        let founding = register.genesis_entries();
        if register.ledgers()[founding.ledgers.len()..] == *genesis.added_ledgers(self.committee())
            && register.assets()[founding.assets.len()..] == *genesis.added_assets(self.committee())
        {
            return None;
        }
        let config = self.config.at(self.committee());
        let current = (self.epoch(), &self.committee().clone());
        let before = std::mem::replace(&mut self.config, config.clone());
        for source in before.genesis.register.replaced_ledgers(&config.genesis.register) {
            let (epoch, committee) =
                self.epochs.jumped_start(source, &config.genesis).unwrap_or(current);
            let first = EpochState::starting(&config.genesis, source, epoch, committee);
            self.clients[source.index()].restart(first);
            self.reopen_replaced(source);
            self.peer_logs.era_ends.remove(&source);
        }
        self.add_light_clients();
        Some(self.config.clone())
    }

    /// Starts a light client for each source that has none.
    fn add_light_clients(&mut self) {
        let HostConfig { genesis, ledger, admission, .. } = &*self.config;
        let current = (self.epoch(), &self.committee().clone());
        for source in genesis.ledger_ids().skip(self.clients.len()) {
            // Section 6, "Joining": a newcomer follows an older source from that source's first
            // epoch. Only those handovers bound the heights that each committee may certify.
            let has_source =
                |(_, it): &(Epoch, &Committee)| source.index() < genesis.lane_count(it);
            let admitted = admission.committees(genesis).find(has_source);
            let (epoch, committee) =
                admitted.or_else(|| self.epochs.jumped_start(source, genesis)).unwrap_or(current);
            let first = EpochState::starting(genesis, source, epoch, committee);
            self.clients.push(LightClient::starting(first, *ledger));
        }
        self.sent.resize(self.clients.len(), 0);
    }

    /// Genesis, with the register of the next block's epoch, and this ledger's key ring.
    pub fn genesis(&self) -> &Genesis {
        &self.config.genesis
    }

    /// The light client of the lane from `source`, if there is such a lane.
    pub fn light_client(&self, source: LedgerId) -> Option<&LightClient> {
        self.clients.get(source.index()).filter(|_| source != self.config.ledger)
    }

    /// Every light client, by source. This ledger's own entry is a placeholder that never changes.
    pub fn light_clients(&self) -> &[LightClient] {
        &self.clients
    }

    /// The rules to which a block has taken this ledger, if this program lacks them. A program that has
    /// them computes another state, so the node must stop, and must not store that block (rule 1.6).
    pub fn unsupported_rules(&self) -> Option<Rules> {
        self.unsupported_rules
    }

    /// This ledger's era.
    pub fn era(&self) -> Era {
        self.epochs.era()
    }

    /// The start of each of this ledger's eras after the first, oldest first.
    pub fn recoveries(&self) -> &[EraStart] {
        &self.epochs.recoveries
    }

    /// The recovery that waits for its delay to pass.
    pub fn scheduled_recovery(&self) -> Option<ScheduledRecovery> {
        self.epochs.scheduled_recovery()
    }

    /// The epoch of this ledger's next block.
    pub fn epoch(&self) -> Epoch {
        self.epochs.epoch(&self.config)
    }

    /// The committee that certifies this ledger's next block.
    pub fn committee(&self) -> &Committee {
        self.epochs.committee(self.epoch(), &self.config)
    }

    /// This ledger's committees in the current era, newest first.
    pub fn committees(&self) -> impl Iterator<Item = &Committee> {
        self.epochs.committees(&self.config)
    }

    /// The size of the lane to `destination` from which consistency proofs must be kept, whatever
    /// their age. A validator needs one from the last checkpoint that it signed, until that epoch's
    /// handover is certified.
    pub fn proofs_needed_from(&self, destination: LedgerId) -> u64 {
        let head = self.epochs.last_finished().and_then(|it| it.outbound.get(destination.index()));
        head.map_or(0, |head| head.size)
    }

    /// Whether `identity` is a validator's that this ledger still serves as a node at `now_ms`: a
    /// member's, or a leaver's until its handover is certified and its deadline has passed.
    pub fn lists_validator(
        &self,
        identity: &tidewater_protocol::VerifyingKey,
        now_ms: u64,
    ) -> bool {
        let committees = self.epochs.serving_committees(now_ms, &self.config);
        committees.flat_map(|it| it.members()).any(|member| member.identity == *identity)
    }

    /// The network addresses of the current committee's members.
    pub fn addresses(&self) -> &Addresses {
        self.epochs.addresses(&self.config)
    }

    /// The end of each of this ledger's past epochs, in all eras.
    pub fn epoch_changes(&self) -> &[EpochChange] {
        &self.epochs.epoch_changes
    }

    /// Whether the register had every ledger and asset that `requests` name by `time_ms`.
    pub fn was_registered_by(&self, requests: &[SendRequest], time_ms: u64) -> bool {
        let (genesis, committee) =
            (&self.config.genesis, self.epochs.committee_at(time_ms, &self.config));
        let assets = genesis.asset_count(committee);
        requests.iter().all(|it| {
            it.destination.index() < genesis.lane_count(committee)
                && !matches!(it.payload, Payload::Transfer { asset, .. } if asset.index() >= assets)
        })
    }

    /// The evidence log, oldest first.
    pub fn evidence(&self) -> &[Evidence] {
        &self.evidence_log.evidence
    }

    /// Whether a recovery may still need old messages, because at `time_ms` or later this ledger's
    /// outbound lanes were frozen or recovered, or its committee was convicted.
    pub fn is_disputed_since(&self, time_ms: u64) -> bool {
        self.disputed_ms >= Some(time_ms)
            || self.recoveries().last().is_some_and(|start| start.header.time_ms >= time_ms)
    }

    /// The certificate, among a block's `deliveries`, under which `applied` took effect. A leader
    /// can pad its block with copies that have invalid signatures, so this verifies them if there
    /// are several.
    pub fn certificate_of<'a>(
        &self,
        applied: &Applied,
        deliveries: impl Iterator<Item = &'a Delivery>,
    ) -> Option<&'a Certificate> {
        let carriers = deliveries.filter(|it| applied.is_carried_by(it, self.config.ledger));
        let certificates = Vec::from_iter(carriers.map(|delivery| &delivery.certificate));
        let is_valid = |certificate: &&Certificate| {
            let committee = self.find_committee(applied.source, certificate.checkpoint.committee);
            committee.is_some_and(|committee| certificate.verify(&committee).is_ok())
        };
        let (last, others) = certificates.split_last()?;
        others.iter().copied().find(is_valid).or(Some(last))
    }

    /// Checks that `submission` is not too early for a block at `now_ms`. This needs no
    /// cryptography.
    pub fn check_time(&self, submission: &Submission, now_ms: u64) -> Result<(), VerifyError> {
        match submission {
            Submission::CommitteeChange(it) => {
                self.epochs.check_rate(it.proposal.epoch, now_ms, &self.config)
            }
            other => other.check_time(&self.config.genesis, now_ms),
        }
    }

    /// Whether `submission` would change anything if it came first in the next block.
    pub fn would_apply(
        &self,
        submission: &Submission,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        self.check_not_closed(submission)?;
        self.clone().apply(submission, verifier, &mut Vec::<Event<()>>::new())
    }

    /// Whether `evidence` would freeze a lane if its signatures were valid. This needs no
    /// cryptography.
    pub fn would_freeze_if_valid(&self, evidence: &Evidence) -> bool {
        let Some(client) = self.light_client(evidence.source()) else { return false };
        let is_vote = |it: &Attestation| matches!(it, Attestation::Vote(_));
        !(client.is_frozen() || is_vote(&evidence.first) || is_vote(&evidence.second))
            && evidence.first.checkpoint().era == client.era()
            && client.check_evidence(evidence) == Ok(true)
    }

    /// Makes `header` the first of an era, or a handover, if one is due. Returns the revisions of the
    /// recovery that has taken effect, which need its register.
    pub(crate) fn apply_transitions(
        &mut self,
        header: &mut Header,
        may_recover: bool,
    ) -> Vec<Vec<Revision>> {
        self.epochs.apply_transitions(header, &self.config.genesis, may_recover)
    }

    /// Records the finished `header`.
    pub(crate) fn record(&mut self, header: &Header) {
        self.sent = header.outbound.iter().map(|head| head.size).collect();
        self.epochs.record(header);
        self.remember_heads(header);
        self.log_newest_eras(header);
        self.time_own_revisions(header);
        if std::mem::take(&mut self.extends_retention) {
            self.disputed_ms = Some(header.time_ms);
        }
    }

    pub(crate) fn config(&self) -> &Arc<HostConfig> {
        &self.config
    }

    pub(crate) fn into_parts(self) -> (Vec<LightClient>, Vec<u64>, History) {
        let history = History {
            epochs: self.epochs,
            evidence_log: self.evidence_log,
            closures: self.closures,
            outcomes: self.outcomes,
            confirmations: self.confirmations,
            peer_logs: self.peer_logs,
            resolved_refunds: self.resolved_refunds,
            successors: self.successors,
            past_restores: self.past_restores,
            unrecorded_words: self.unrecorded_words,
            conversion: Default::default(),
            disputed_ms: self.disputed_ms,
            keys: (self.config.genesis.ring.clone(), self.revision_log),
        };
        (self.clients, self.sent, history)
    }

    pub(crate) fn from_parts(
        config: Arc<HostConfig>,
        clients: Vec<LightClient>,
        sent: Vec<u64>,
        History {
            epochs,
            evidence_log,
            closures,
            outcomes,
            confirmations,
            peer_logs,
            resolved_refunds,
            successors,
            past_restores,
            unrecorded_words,
            disputed_ms,
            keys,
            conversion,
        }: History,
    ) -> Result<Self, DecodeError> {
        let (ring, revision_log) = keys;
        let mut config = config.at(epochs.committee(epochs.epoch(&config), &config));
        Arc::make_mut(&mut config).genesis.ring = ring;
        let mut state = Self {
            config,
            clients,
            sent,
            epochs,
            evidence_log,
            closures,
            outcomes,
            confirmations,
            peer_logs,
            resolved_refunds,
            successors,
            past_restores,
            unrecorded_words,
            revision_log,
            disputed_ms,
            extends_retention: false,
            unsupported_rules: None,
        };
        conversion.finish(&mut state).map(|()| state)
    }
}
