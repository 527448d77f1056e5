//! The problems that replicas report about themselves. A report is unverified, except that a lost
//! header comes with its finality proof.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewater_connector::pb::{LatestRequest, validator_client::ValidatorClient};
use tidewater_ledger_rpc::pb::{self, diagnostics_client::DiagnosticsClient};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::{Decode, LedgerId, SignedHeader, VerifiedHeader, quorum};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::Observer;

const TIMEOUT: Duration = Duration::from_secs(1);

/// The problems that one replica reports.
#[derive(Clone, Debug, Serialize, ToSchema)]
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
    /// Whether the replica has lost its log of votes, and waits for the other replicas to decide a
    /// block without it, or for its operator.
    pub awaits_operator: bool,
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
    /// The finality proof of the lost height.
    #[serde(skip)]
    lost: Option<VerifiedHeader>,
}

impl Observer {
    /// The newest header that `ledger` made final and that one of its replicas reports as lost.
    pub async fn lost_header(&self, ledger: LedgerId) -> Option<VerifiedHeader> {
        let proofs = self.conditions.read().await.into_iter().filter_map(|it| it.lost);
        let own = proofs.filter(|proof| proof.header().ledger == ledger);
        own.max_by_key(|proof| (proof.header().era, proof.header().height))
    }

    /// The newest header of `ledger` that one of `validators` holds, if a quorum of its replicas wait for
    /// the validators at a lower height. The committee of their backup may be gone, so that they never
    /// learn of the loss themselves.
    pub async fn header_beyond_waiting(
        &self,
        ledger: LedgerId,
        validators: impl AsyncFnOnce() -> Vec<Channel>,
    ) -> Option<VerifiedHeader> {
        let needed = quorum(self.network.replica_contacts(ledger).len());
        let mut waiting = self.conditions.read().await;
        waiting.retain(|it| it.ledger == ledger.0 && it.awaits_validators);
        (waiting.len() >= needed).then_some(())?;
        let latest = async |channel| {
            let (mut stub, source) = (ValidatorClient::new(channel), ledger.0.into());
            let reply = timeout(TIMEOUT, stub.latest(LatestRequest { source })).await.ok()?.ok()?;
            let header = SignedHeader::from_bytes(reply.into_inner().finality?).ok()?;
            header.verify(self.network.genesis()).ok().filter(|it| it.header().ledger == ledger)
        };
        let headers = join_all(validators().await.into_iter().map(latest)).await;
        let newest = headers.into_iter().flatten().max_by_key(|it| it.header().position())?;
        let lacking = waiting.iter().filter(|it| it.height < newest.header().height.0);
        (lacking.count() >= needed).then_some(newest)
    }
}

/// Connections to every replica's `Diagnostics` service.
pub struct ReplicaDiagnostics {
    network: Network,
    replicas: Vec<(LedgerId, Channel)>,
}

impl ReplicaDiagnostics {
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let of = |ledger| {
            network
                .replica_contacts(ledger)
                .into_iter()
                .map(move |it| (ledger, dialer.channel(&it)))
        };
        Self { network: network.clone(), replicas: network.ledgers().flat_map(of).collect() }
    }

    /// Returns the replicas that answer and report a problem.
    pub async fn read(&self) -> Vec<ReplicaCondition> {
        let asked = self.replicas.iter().map(|(ledger, channel)| self.ask(*ledger, channel));
        join_all(asked).await.into_iter().flatten().collect()
    }

    async fn ask(&self, ledger: LedgerId, channel: &Channel) -> Option<ReplicaCondition> {
        let mut client = DiagnosticsClient::new(channel.clone());
        let reply = timeout(TIMEOUT, client.condition(pb::ConditionRequest {})).await;
        let pb::ConditionReply {
            lost,
            awaits_validators,
            awaits_operator,
            height,
            clock_error_ms,
            repairing,
            backfilling,
            history_gap,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
            voting: _,
        } = reply.ok()?.ok()?.into_inner();
        let lost = lost
            .and_then(|it| SignedHeader::from_bytes(it).ok()?.verify(self.network.genesis()).ok());
        let lost = lost.filter(|proof| proof.header().ledger == ledger);
        let has_problem = lost.is_some()
            || awaits_validators
            || awaits_operator
            || clock_error_ms != 0
            || repairing
            || backfilling
            || history_gap
            || overloaded;
        has_problem.then(|| ReplicaCondition {
            name: channel.contact().name.clone(),
            ledger: ledger.0,
            height,
            lost_height: lost.as_ref().map(|proof| proof.header().height.0),
            awaits_validators,
            awaits_operator,
            clock_error_ms,
            repairing,
            backfilling,
            history_gap,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
            lost,
        })
    }
}
