//! A ledger's light clients, its own committee history, its evidence log and its messages'
//! outcomes, and the queries on them.
//!
//! Only submissions change this state, never a transaction. A submission that is
//! rejected changes nothing.

mod backups;
mod confirmations;
mod epochs;
mod era_log;
mod evidence_log;
mod history;
mod lost_transfers;
mod outcome_log;
mod outcomes;
mod restore;
mod submissions;
mod unconfirmed;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Addresses, Admission, Attestation, Certificate, Chain, Committee, Delivery, Epoch, EpochState,
    Era, Evidence, Genesis, Header, LedgerId, LightClient, Submission, VerifyError,
};

use crate::{Applied, Event, HostConfig, Payload, SendRequest, Verifier};
pub use backups::BackupSummary;
use backups::Backups;
use confirmations::Confirmations;
use epochs::Epochs;
pub use epochs::{EpochChange, EraStart, ScheduledRecovery};
pub use era_log::EraLog;
use evidence_log::EvidenceLog;
pub use history::History;
pub use lost_transfers::LostTransfersPage;
pub use outcome_log::{KEPT_REFUSALS, OutcomeLog};
use outcomes::LaneOutcomes;
pub use outcomes::settlement_position;
pub(crate) use restore::LostOutcome;
pub use restore::LostSends;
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
    outcomes: BTreeMap<LedgerId, LaneOutcomes>,
    confirmations: BTreeMap<LedgerId, Confirmations>,
    backups: Backups,
    /// The time of the last block that held evidence for which old messages must be retained.
    disputed_ms: Option<u64>,
    /// Whether the current block holds such evidence.
    extends_retention: bool,
}

impl RelayState {
    pub(crate) fn new(config: Arc<HostConfig>) -> Self {
        let mut state = Self {
            clients: Vec::new(),
            sent: Vec::new(),
            epochs: Epochs::default(),
            evidence_log: Arc::default(),
            outcomes: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            backups: Backups::default(),
            disputed_ms: None,
            extends_retention: false,
            config,
        };
        state.add_light_clients();
        state
    }

    /// Takes the current committee's register, and returns the new configuration if it differs.
    /// This is the only way in which a ledger comes to trust another's keys.
    pub(crate) fn grow(&mut self) -> Option<Arc<HostConfig>> {
        let (register, added) = (&self.config.genesis.register, self.committee().added());
        let founding = register.genesis_entries();
        if register.ledgers()[founding.ledgers.len()..] == added.ledgers
            && register.assets()[founding.assets.len()..] == added.assets
        {
            return None;
        }
        let config = self.config.at(self.committee());
        let (epoch, committee) = (self.epoch(), self.committee().clone());
        let before = std::mem::replace(&mut self.config, config.clone());
        for source in before.genesis.register.replaced_ledgers(&config.genesis.register) {
            let first = EpochState::starting(&config.genesis, source, epoch, &committee);
            self.clients[source.index()].restart(first);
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
            let (epoch, committee) =
                admission.committees(genesis).find(has_source).unwrap_or(current);
            let first = EpochState::starting(genesis, source, epoch, committee);
            self.clients.push(LightClient::starting(first, *ledger));
        }
        self.sent.resize(self.clients.len(), 0);
    }

    /// Genesis, with the register of the next block's epoch.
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
        committees.flat_map(Committee::members).any(|member| member.identity == *identity)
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
        let founding = self.config.genesis.register.genesis_entries();
        let added = self.epochs.committee_at(time_ms, &self.config).added();
        let assets = founding.assets.len() + added.assets.len();
        requests.iter().all(|it| {
            it.destination.index() < founding.ledgers.len() + added.ledgers.len()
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
        let HostConfig { genesis, ledger, .. } = &*self.config;
        let carriers = deliveries.filter(|it| applied.is_carried_by(it, *ledger));
        let certificates = Vec::from_iter(carriers.map(|delivery| &delivery.certificate));
        let chain = self.light_client(applied.source)?.chain();
        let is_valid = |certificate: &&Certificate| {
            let mut committees =
                chain.committees().chain(self.committees()).chain([&genesis.committee]);
            committees.any(|committee| certificate.verify(committee).is_ok())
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

    /// The last link of the chain that installed the committee of `epoch` in an `era` of `source`.
    /// That is the preceding handover, or the recovery or the admitting change for the era's first
    /// epoch and earlier ones. For another ledger, only the era that this one has adopted is known.
    ///
    /// A lane that began with one of this ledger's own recoveries has that recovery as its first link.
    pub fn chain_link(&self, source: LedgerId, era: Era, epoch: Epoch) -> Option<Chain> {
        let before = Epoch(epoch.0.wrapping_sub(1));
        let client = self.light_client(source);
        let (recovery, handover) = match client.map(LightClient::chain) {
            Some(chain) => (chain.recovery.clone(), chain.ending(era, before).cloned()),
            None if source != self.config.ledger => return None,
            None => (self.epochs.recovery(era), self.epochs.handover(era, before)),
        };
        let start = match (recovery, client) {
            (Some(proof), _) => Some(Chain::from(proof)).filter(|it| it.start().0 == era),
            _ if era > Era(0) => None,
            (None, Some(client)) => self.first_link(client),
            (None, None) => {
                Some(Admission(Vec::from_iter(self.config.admission.0.last().cloned())).into())
            }
        };
        handover.map(|it| vec![it].into()).or(start.filter(|it| epoch <= it.start().1))
    }

    /// What installed the committee with which `client` began era 0: genesis, a committee change, or
    /// a recovery of this ledger.
    fn first_link(&self, client: &LightClient) -> Option<Chain> {
        let HostConfig { genesis, admission, .. } = &*self.config;
        let first = match client.chain().handovers.first() {
            Some(handover) => (handover.epoch(), handover.certificate.checkpoint.committee),
            None => (client.epoch(), client.committee().digest()),
        };
        if first == (Epoch(0), genesis.committee.digest()) {
            return Some(Chain::EMPTY);
        }
        let mut changes =
            admission.0.iter().chain(self.epoch_changes().iter().map(|it| &it.change));
        let change =
            changes.find(|it| (it.proposal.epoch.next(), it.proposal.next.digest()) == first);
        change.map(|it| Admission(vec![it.clone()]).into()).or_else(|| {
            let installs = |it: &&EraStart| (it.header.epoch, it.header.committee) == first;
            let mut starts = self.recoveries().iter().filter(installs);
            starts.find_map(|it| self.epochs.recovery(it.recovery.era)).map(Chain::from)
        })
    }

    /// The chain that this ledger has followed for `source`, from the start of their lanes. If a
    /// recovery has made it skip a change that leads there, the chain has no admission, and may lack
    /// its first handovers. Its reader must then supply those.
    pub fn lane_chain(&self, source: LedgerId) -> Option<Chain> {
        let HostConfig { genesis, ledger, admission, .. } = &*self.config;
        let changes = admission.0.iter().chain(self.epoch_changes().iter().map(|it| &it.change));
        let first = admission.0.first().map_or(0, |it| it.proposal.epoch.0);
        let unbroken = changes.zip(first..).take_while(|(it, epoch)| it.proposal.epoch.0 == *epoch);
        let admission = Admission::of(genesis, source.max(*ledger), unbroken.map(|(it, _)| it))
            .unwrap_or_default();
        let mut chain = Chain { admission, ..self.light_client(source)?.chain().clone() };
        // A newcomer has also followed the handovers from before the lanes began.
        let start = chain.start();
        chain.handovers.retain(|it| (it.era(), it.epoch()) >= start);
        Some(chain)
    }

    /// Makes `header` the first of an era, or a handover, if one is due.
    pub(crate) fn apply_transitions(&mut self, header: &mut Header) {
        self.epochs.apply_transitions(header, &self.config.genesis);
    }

    /// Records the finished `header`.
    pub(crate) fn record(&mut self, header: &Header) {
        self.sent = header.outbound.iter().map(|head| head.size).collect();
        self.epochs.record(header);
        self.remember_heads(header);
        self.log_newest_eras(header);
        if std::mem::take(&mut self.extends_retention) {
            self.disputed_ms = Some(header.time_ms);
        }
    }

    pub(crate) fn config(&self) -> &Arc<HostConfig> {
        &self.config
    }

    pub(crate) fn into_parts(self) -> (Vec<LightClient>, Vec<u64>, History) {
        let Self {
            clients,
            sent,
            epochs,
            evidence_log,
            outcomes,
            confirmations,
            backups,
            disputed_ms,
            ..
        } = self;
        (
            clients,
            sent,
            History { epochs, evidence_log, outcomes, confirmations, backups, disputed_ms },
        )
    }

    pub(crate) fn from_parts(
        config: Arc<HostConfig>,
        clients: Vec<LightClient>,
        sent: Vec<u64>,
        History { epochs, evidence_log, outcomes, confirmations, backups, disputed_ms }: History,
    ) -> Self {
        let config = config.at(epochs.committee(epochs.epoch(&config), &config));
        Self {
            config,
            clients,
            sent,
            epochs,
            evidence_log,
            outcomes,
            confirmations,
            backups,
            disputed_ms,
            extends_retention: false,
        }
    }
}
