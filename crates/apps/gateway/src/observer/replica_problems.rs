//! The problems that replicas report about themselves. A report is unverified, except that a lost
//! header comes with its proof.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewater_ledger_rpc::pb::{self, diagnostics_client::DiagnosticsClient};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::{Bytes, Committee, Decode, LedgerId, LossProof, faults};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::agent_alerts::AgentAlerts;
use super::one_host::OneHostLedger;

const TIMEOUT: Duration = Duration::from_secs(1);

/// The problems that one replica reports.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[cfg_attr(test, derive(Default))]
pub struct ReplicaCondition {
    /// The replica's name.
    pub name: String,
    /// The replica's ledger.
    pub ledger: u16,
    /// The height of the newest block on the replica's disk.
    pub height: u64,
    /// A height that the ledger once finalized and that no running replica has, as after a restore
    /// from a backup.
    pub lost_height: Option<u64>,
    /// Whether the replica is waiting for a quorum of validators to confirm that its data is
    /// current.
    pub awaits_validators: bool,
    /// The other ledgers that the replica is waiting for, because too many validators have lost their
    /// votes.
    pub awaits_ledgers: Vec<u16>,
    /// Whether the replica has lost its log of votes, and waits for the other replicas to decide a
    /// block without it, or for its operator.
    pub awaits_operator: bool,
    /// Whether the replica's store lacks a block that it once voted to finalize.
    #[serde(skip)]
    pub lacks_voted_block: bool,
    /// Whether too few replicas have their own data to show that the ledger has lost no final block.
    #[serde(skip)]
    pub unproven: bool,
    /// Whether no operator's word could make up for that, since too few validators have their own logs.
    #[serde(skip)]
    pub word_is_barred: bool,
    /// How far the replica's clock is ahead of the validators' clocks, or 0 if it is within the
    /// allowed skew.
    pub clock_error_ms: i64,
    /// Whether the replica is rebuilding a damaged store.
    pub repairing: bool,
    /// Whether the replica is still fetching the retained history from its peers, and so is not ready.
    pub backfilling: bool,
    /// Whether the replica and all its peers lack history or consistency proofs that should be retained.
    pub history_gap: bool,
    /// Whether the ledger has stopped making blocks, or has more work than it can carry.
    pub overloaded: bool,
    /// The leader of the current view. The leader changes with every view.
    pub leader: u32,
    /// The replicas that are skipped as leaders for now, because a view that they led failed.
    pub skipped_leaders: Vec<u32>,
    /// How many views have ended without a block since the replica started, not counting skipped
    /// views.
    pub failed_views: u64,
    /// What an agent reports of its journal and its store.
    #[serde(skip)]
    pub agent_alerts: AgentAlerts,
    /// Whether only another ledger's certificate shows the lost height, and no signed header.
    pub lost_by_certificate: bool,
}

/// Connections to every replica's `Diagnostics` service.
pub struct ReplicaDiagnostics {
    network: Network,
    replicas: Vec<(LedgerId, Channel)>,
}

impl ReplicaDiagnostics {
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let dialer = &dialer.clone().following(network);
        let of = |ledger| {
            network
                .replica_contacts(ledger)
                .into_iter()
                .map(move |it| (ledger, dialer.channel(&it)))
        };
        Self { network: network.clone(), replicas: network.ledgers().flat_map(of).collect() }
    }

    /// Returns the replicas that answer and report a problem, and the ledgers whose copies are all on one machine.
    pub async fn read_with_hosts(&self) -> (Vec<ReplicaCondition>, Vec<OneHostLedger>) {
        let ask = async |(ledger, channel): &(LedgerId, Channel)| {
            let mut client = DiagnosticsClient::new(channel.clone());
            let reply = timeout(TIMEOUT, client.condition(pb::ConditionRequest {})).await;
            Some((*ledger, channel.contact().name.clone(), reply.ok()?.ok()?.into_inner()))
        };
        let replies = Vec::from_iter(
            join_all(self.replicas.iter().filter(|it| !self.network.is_gone(it.0)).map(ask))
                .await
                .into_iter()
                .flatten(),
        );
        let conditions = replies.iter().filter_map(|(ledger, name, reply)| {
            let peers = replies.iter().filter(|it| it.0 == *ledger);
            let agreeing = peers.filter(|it| it.2.lost_committee == reply.lost_committee).count();
            // A ledger that waits serves no chain, so f + 1 replicas must vouch for its committee.
            let is_vouched = agreeing > faults(self.network.replicas(*ledger).len());
            let lost_committee = reply.lost_committee.clone().filter(|_| is_vouched);
            self.condition(*ledger, name, pb::ConditionReply { lost_committee, ..reply.clone() })
        });
        let on_one_host = self.network.ledgers().filter_map(|ledger| {
            let own = replies.iter().filter(|it| it.0 == ledger).map(|it| &it.2);
            OneHostLedger::of(&self.network, ledger, own)
        });
        (conditions.collect(), on_one_host.collect())
    }

    fn verify_loss(
        &self,
        ledger: LedgerId,
        proof: Bytes,
        committee: Option<Bytes>,
    ) -> Option<LossProof> {
        let proof = LossProof::from_bytes(proof).ok()?;
        let is_signed = match &proof {
            LossProof::Header(signed) => {
                signed.verify_since(&self.network.latest_genesis(), 0).is_ok()
            }
            LossProof::Certificate(it) => {
                it.verify(Committee::from_bytes(committee?).ok()?.signers()).is_ok()
            }
            LossProof::Statement(_) => false,
        };
        let named = proof.checkpoint();
        (is_signed && (named.network, named.source) == (self.network.id(), ledger)).then_some(proof)
    }

    fn condition(
        &self,
        ledger: LedgerId,
        name: &str,
        reply: pb::ConditionReply,
    ) -> Option<ReplicaCondition> {
        let agent_alerts = AgentAlerts::of(&reply);
        let pb::ConditionReply {
            journal_reach_s: _,
            journal_full_in_s: _,
            journal_has_gap: _,
            unposted: _,
            gate_is_shut: _,
            backlog_ms: _,
            backlog_destination: _,
            lost,
            awaits_validators,
            awaits_operator,
            height,
            era: _,
            clock_error_ms,
            repairing,
            backfilling,
            history_gap,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
            voting: _,
            awaits_ledgers,
            lost_committee,
            lacks_voted_block,
            has_current_store: _,
            is_vouched_for: _,
            unproven,
            word_is_barred,
            single_copy: _,
            has_mirror: _,
            awaits_peer: _,
        } = reply;
        let lost = lost.and_then(|it| self.verify_loss(ledger, it, lost_committee));
        let has_problem = lost.is_some()
            || agent_alerts != AgentAlerts::default()
            || awaits_validators
            || awaits_operator
            || lacks_voted_block
            || unproven
            || clock_error_ms != 0
            || repairing
            || backfilling
            || history_gap
            || overloaded;
        has_problem.then(|| ReplicaCondition {
            name: name.into(),
            ledger: ledger.0,
            height,
            lost_height: lost.as_ref().map(|proof| proof.checkpoint().height.0),
            awaits_validators,
            awaits_operator,
            lacks_voted_block,
            unproven,
            word_is_barred,
            awaits_ledgers: self
                .network
                .ledgers()
                .map(|it| it.0)
                .filter(|it| awaits_ledgers.contains(&(*it).into()))
                .collect(),
            agent_alerts,
            lost_by_certificate: matches!(lost, Some(LossProof::Certificate(_))),
            clock_error_ms,
            repairing,
            backfilling,
            history_gap,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
        })
    }
}
