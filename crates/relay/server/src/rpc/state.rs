//! The calls that read a destination's relay state. Their replies carry no proof, so clients compare
//! those of several replicas.

use std::collections::BTreeSet;
use std::time::SystemTime;

use bytes::Bytes;
use tidewater_connector::{
    AssetRoom, CheckpointId, HANDOVERS_PER_PAGE, MAX_KEPT_CHECKPOINTS, SOURCES_PER_PAGE, pb,
};
use tidewater_host::limits::{AssetLimits, LaneSummary};
use tidewater_host::{BackupSummary, Host};
use tidewater_net::Scope;
use tidewater_net::tonic::Status;
use tidewater_protocol::{Encode, Epoch, Era, Height, LedgerId, Rules, Sequence};

use super::connection::Connection;
use super::frontend::{Frontend, catching_up, to_status};
use super::inbound::encode_lanes;
use crate::ledger::{FinalBlock, FinalChain};

/// A page of evidence ends with the item that takes it past this size.
const EVIDENCE_PAGE_BYTES: usize = 1 << 20;

impl<L: FinalChain> Frontend<L> {
    pub(super) async fn status(&self) -> Result<pb::StatusReply, Status> {
        self.tip()?;
        self.confirm_lease().await?;
        let tip = self.tip()?;
        Ok(pb::StatusReply {
            rules: Rules::NEWEST.0.into(),
            relayer_rules: self.relayer_rules().map_or(0, |it| it.0.into()),
            finality: tip.header().proof().to_bytes(),
            finality_lag_ms: self.ledger.finality_lag_ms(),
            stopped_lanes: self.ledger.stopped_lanes().iter().map(|it| it.0.into()).collect(),
            scheduled_recovery: tip.scheduled_recovery().map(|it| it.to_bytes()),
            inbound: encode_lanes(tip.inbound()),
            ready: self.ledger.is_ready(),
            time_ms: (self.ledger.next_block_time_ms())
                .min(self.ledger.slow_chain_time_ms().unwrap_or(u64::MAX)),
            clock_us: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64),
            ..Default::default()
        })
    }

    pub(super) async fn limits(
        &self,
        connection: &Connection,
        request: pb::LimitsRequest,
    ) -> Result<pb::LimitsReply, Status> {
        let readable = |number| {
            let other = self.other_ledger(number)?;
            self.authorize(connection, Scope::LanesWith(other)).map(|()| other)
        };
        let ledger = |field: Option<u32>| field.map(readable).transpose();
        let (only, rights) = (request.summary_of, self.rights(connection));
        // A source that this ledger does not know has no lane, and so an empty list.
        ledger(only.filter(|it| self.other_ledger(*it).is_ok()))?;
        let reads_all = self.authorize(connection, Scope::Ledger);
        let (claims, leaves) =
            (ledger(request.claims_of_source)?, ledger(request.unconfirmed_of_source)?);
        let (backups, outcomes) = (ledger(request.backups_of)?, ledger(request.outcomes_to)?);
        let chain = self.ledger.clone();
        let (eras, starts) = (ledger(request.eras_of)?, ledger(request.era_starts_of)?);
        let ends = ledger(request.era_ends_of)?;
        let read = self.query_host(connection, move |host| {
            Some(Ok(if let Some((source, of)) = claims.zip(request.resolved_refund_of) {
                let is_resolved = host.relay_state().was_refund_resolved(source, Sequence(of));
                is_resolved.map(|it| it.to_bytes()).unwrap_or_default()
            } else if let Some(source) = claims {
                host.limits().inbound(source)?.claims().page(request.first_claim).to_bytes()
            } else if let Some(source) = leaves {
                host.relay_state()
                    .unconfirmed_leaves(source, Sequence(request.first_leaf))
                    .to_bytes()
            } else if let Some(source) = eras {
                host.relay_state().era_log(source).to_bytes()
            } else if let Some(destination) = starts {
                let headers = host.relay_state().recoveries().iter().map(|it| &it.header);
                Vec::from_iter(headers.map(|it| (it.era, it.lane_head(destination)))).to_bytes()
            } else if let Some(other) = ends {
                host.relay_state().lane_eras(other).to_bytes()
            } else if let Some(other) = backups {
                let released = chain.released(other);
                BackupSummary { released, ..host.relay_state().backup_summary(other) }.to_bytes()
            } else if let Some(destination) = outcomes {
                host.relay_state().outcome_log(destination, host.header()).to_bytes()
            } else {
                let mut lanes = host.limit_summaries();
                lanes.retain(|it| only.is_none_or(|only| only == u32::from(it.source.0)));
                lanes.retain(|it| rights.allow(Scope::LanesWith(it.source)));
                let suffices = only.is_some() || request.readable_only && !lanes.is_empty();
                if let (false, Err(refusal)) = (suffices, reads_all) {
                    return Some(Err(refusal));
                }
                if request.with_rooms {
                    Vec::from_iter(lanes.iter().map(|it| (it, rooms(host, it)))).to_bytes()
                } else {
                    lanes.to_bytes()
                }
            }))
        });
        let (height, answer) = read.await?;
        Ok(pb::LimitsReply { height: height.0, answer: answer.ok_or_else(catching_up)?? })
    }

    pub(super) async fn trusted_certificates(
        &self,
        connection: &Connection,
        request: pb::TrustedCertificatesRequest,
    ) -> Result<pb::TrustedCertificatesReply, Status> {
        let source = self.other_ledger(request.source)?;
        let read = self.query_host(connection, move |host| {
            let pb::Span { start, end } = request.page.unwrap_or_default();
            let (start, end) = (start as usize, end as usize);
            let page = start..end.min(start.saturating_add(HANDOVERS_PER_PAGE));
            let client = &host.relay_state().light_clients()[source.index()];
            client.trusted_certificates(page).map(Encode::to_bytes).collect()
        });
        Ok(pb::TrustedCertificatesReply { certificates: read.await?.1 })
    }

    pub(super) async fn past_certificates(
        &self,
        connection: &Connection,
        request: pb::PastCertificatesRequest,
    ) -> Result<pb::PastCertificatesReply, Status> {
        if let Some(sources) = request.kept_of {
            return self.kept_checkpoints(connection, sources).await;
        }
        let read = self.query(connection, move |ledger| {
            let (certificates, next) = ledger.certificates_from(Height(request.from_height))?;
            let items = certificates.iter().filter_map(|it| {
                let id = CheckpointId::from(&it.checkpoint);
                match request.checkpoint.is_empty() {
                    true => Some(id.to_bytes()),
                    false => (request.checkpoint == id.digest.0[..]).then(|| it.to_bytes()),
                }
            });
            let items = BTreeSet::from_iter(items).into_iter().collect();
            Ok(pb::PastCertificatesReply { next_height: next.0, items })
        });
        read.await?.map_err(to_status)
    }

    async fn kept_checkpoints(
        &self,
        connection: &Connection,
        sources: pb::Span,
    ) -> Result<pb::PastCertificatesReply, Status> {
        let read = self.query_host(connection, move |host| {
            let clients = host.relay_state().light_clients().iter().take(sources.end as usize);
            Vec::from_iter(clients.skip(sources.start as usize).take(SOURCES_PER_PAGE).cloned())
        });
        let (height, clients) = read.await?;
        let list = connection.query(move || {
            let kept = clients.iter().flat_map(|client| {
                let mut older = Vec::from_iter(client.trusted_certificates(0..usize::MAX));
                older.extend(client.recent());
                // A page beyond the last handover leaves only what the state rests on.
                let current = client.trusted_certificates(usize::MAX - 1..usize::MAX);
                let all = current.chain(older.into_iter().rev());
                let (ids, mut seen) =
                    (all.map(|it| CheckpointId::from(&it.checkpoint)), BTreeSet::new());
                ids.filter(move |id| seen.insert(*id)).take(MAX_KEPT_CHECKPOINTS)
            });
            kept.map(|id| id.to_bytes()).collect()
        });
        Ok(pb::PastCertificatesReply { next_height: height.next().0, items: list.await? })
    }

    pub(super) async fn chain_link(
        &self,
        connection: &Connection,
        request: pb::ChainLinkRequest,
    ) -> Result<pb::ChainLinkReply, Status> {
        let read = self.query_host(connection, move |host| {
            let source = LedgerId(request.source.try_into().ok()?);
            let (state, era, epoch) = (host.relay_state(), Era(request.era), Epoch(request.epoch));
            match request.wants_committee {
                true => state.followed_committee(source, era, epoch).map(|it| it.to_bytes()),
                false => state.chain_link(source, era, epoch).map(|it| it.to_bytes()),
            }
        });
        let (height, link) = read.await?;
        Ok(pb::ChainLinkReply { height: height.0, link })
    }

    pub(super) async fn evidence(
        &self,
        connection: &Connection,
        request: pb::EvidenceRequest,
    ) -> Result<pb::EvidenceReply, Status> {
        let read = self.query_host(connection, move |host| {
            let items = host.relay_state().evidence().iter().skip(request.skip as usize);
            let mut size = 0;
            let has_room = |item: &Bytes| {
                size += item.len();
                size - item.len() < EVIDENCE_PAGE_BYTES
            };
            items.map(Encode::to_bytes).take_while(has_room).collect()
        });
        Ok(pb::EvidenceReply { evidence: read.await?.1 })
    }
}

/// The room for each asset on the lanes with the source of `lane`.
fn rooms(host: &Host, lane: &LaneSummary) -> Vec<AssetRoom> {
    let room = |(asset, limits): (_, &AssetLimits)| {
        if host.limits().is_retired(asset) || !host.relay_state().is_open(lane.source) {
            return AssetRoom { outbound: 0, inbound: None };
        }
        // The locked amount depends on other lanes, so it is told only where a transfer would meet it.
        let inbound = host.locked(asset).filter(|locked| limits.allows(*locked));
        AssetRoom { outbound: limits.room(), inbound }
    };
    host.register().asset_ids().zip(&lane.assets).map(room).collect()
}
