//! What the replicas say is wrong with them. It is each replica's own word, except that a lost
//! header comes with its finality proof.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewater_net::pb::{self, diagnostics_client::DiagnosticsClient};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::{Decode, LedgerId, SignedHeader, VerifiedHeader};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::Observer;

const TIMEOUT: Duration = Duration::from_secs(1);

/// A replica that reports something wrong.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ReplicaCondition {
    /// Its name.
    pub name: String,
    /// Its ledger.
    pub ledger: u16,
    /// The newest block on its disk.
    pub height: u64,
    /// A height that its ledger once made final and no running replica has, as after a restore from a backup.
    pub lost_height: Option<u64>,
    /// Whether it waits for a quorum of validators to confirm that its data is current.
    pub awaits_validators: bool,
    /// How far its clock is ahead of the validators', if by more than the allowed skew. Otherwise 0.
    pub clock_error_ms: i64,
    /// Whether it is rebuilding a damaged store.
    pub repairing: bool,
    /// Whether its ledger has stopped making blocks, or has more work than it can carry.
    pub overloaded: bool,
    /// The replica that leads its current view. Each view has another.
    pub leader: u32,
    /// The replicas that lose their turns as leaders for now, because a view of theirs failed.
    pub skipped_leaders: Vec<u32>,
    /// How many views have ended without a block since it started, apart from the skipped ones.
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
}

/// Connections to every replica's `Diagnostics` service.
pub struct Conditions {
    network: Network,
    replicas: Vec<(LedgerId, Channel)>,
}

impl Conditions {
    pub fn new(network: &Network, dialer: &Dialer) -> Self {
        let of = |ledger| {
            network
                .replica_contacts(ledger)
                .into_iter()
                .map(move |it| (ledger, dialer.channel(&it)))
        };
        Self { network: network.clone(), replicas: network.ledgers().flat_map(of).collect() }
    }

    /// Leaves out the replicas that are well, or silent.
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
            height,
            clock_error_ms,
            repairing,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
        } = reply.ok()?.ok()?.into_inner();
        let lost = lost
            .and_then(|it| SignedHeader::from_bytes(it).ok()?.verify(self.network.genesis()).ok());
        let lost = lost.filter(|proof| proof.header().ledger == ledger);
        let is_unwell =
            lost.is_some() || awaits_validators || clock_error_ms != 0 || repairing || overloaded;
        is_unwell.then(|| ReplicaCondition {
            name: channel.contact().name.clone(),
            ledger: ledger.0,
            height,
            lost_height: lost.as_ref().map(|proof| proof.header().height.0),
            awaits_validators,
            clock_error_ms,
            repairing,
            overloaded,
            leader,
            skipped_leaders,
            failed_views,
            lost,
        })
    }
}
