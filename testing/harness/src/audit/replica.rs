//! The audit's client of one replica. A request that fails is retried a few times, since a busy
//! machine drops connections, and for longer while the replica backfills. Nothing here verifies a reply.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{Stream, stream};
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, diagnostics_client::DiagnosticsClient};
use tidewater_ledger_state::limits::LaneSummary;
use tidewater_net::{
    Dialer, MAX_FRAME, Network, NodeName,
    tonic::{Code, Response, Status, Streaming},
};
use tidewater_protocol::{
    BatchWithProof, Certificate, Decode, Evidence, Header, LedgerId, LedgerKind, SignedHeader,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{load::unix_us, stats::ClockReading};

pub(super) const ATTEMPTS: u32 = 40;
pub(super) const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a backfill is awaited. It has no promised deadline, and takes half a minute on a starved machine.
const LONGEST_BACKFILL: Duration = Duration::from_secs(120);
const READ_BYTES: u32 = 2 << 20;

/// Every replica of every ledger.
pub fn replica_names(network: &Network) -> Vec<NodeName> {
    let of =
        |ledger| (0..).zip(network.replicas(ledger)).map(move |it| NodeName::Replica(ledger, it.0));
    network.ledgers().flat_map(of).collect()
}

#[derive(Clone)]
pub(super) struct Replica {
    pub(super) name: NodeName,
    pub(super) ledger: LedgerId,
    /// Whether it is an agent, which has headers but no blocks or accounts.
    pub(super) is_agent: bool,
    client: Stub,
}

impl Replica {
    /// The replicas among `names`, each on a connection of its own.
    pub(super) fn among(network: &Network, dialer: &Dialer, names: &[NodeName]) -> Vec<Self> {
        let dial = |&name| {
            let NodeName::Replica(ledger, index) = name else { return None };
            let contacts = network.replica_contacts(ledger);
            let channel = dialer.channel(contacts.get(usize::from(index))?);
            let client = Stub::new(channel).max_decoding_message_size(MAX_FRAME);
            let is_agent = network.ledger(ledger)?.kind != LedgerKind::Reference;
            Some(Self { name, ledger, is_agent, client })
        };
        names.iter().filter_map(dial).collect()
    }

    async fn ask<T, F>(&self, question: impl Fn(Stub) -> F) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let answer = with_retries(|| question(self.client.clone()), || self.is_backfilling());
        answer.await.map(Response::into_inner)
    }

    /// Whether it says that it is still fetching the history from before its snapshot.
    async fn is_backfilling(&self) -> bool {
        let mut client = DiagnosticsClient::new(self.client.channel.clone());
        let condition = patiently(client.condition(pb::ConditionRequest::default())).await;
        condition.is_ok_and(|it| it.get_ref().backfilling)
    }

    /// Its newest header and which inbound lanes are frozen, if it answers within a second.
    pub(super) async fn standing(&self) -> Option<(Header, Vec<LedgerId>)> {
        let mut client = self.client.relay();
        let status = timeout(Duration::from_secs(1), client.status(pb::StatusRequest {}));
        let status = status.await.ok()?.ok()?.into_inner();
        let frozen = status.inbound.iter().filter(|lane| lane.frozen);
        let frozen = frozen.filter_map(|lane| lane.source.try_into().ok().map(LedgerId));
        Some((SignedHeader::from_bytes(status.finality.clone()).ok()?.header, frozen.collect()))
    }

    /// What its clock says, if it answers within a second.
    pub(super) async fn clock(&self) -> Option<ClockReading> {
        let NodeName::Replica(ledger, replica) = self.name else { return None };
        let (mut client, asked_us) = (self.client.relay(), unix_us());
        let status = timeout(Duration::from_secs(1), client.status(pb::StatusRequest {}));
        let said_us = status.await.ok()?.ok()?.into_inner().clock_us;
        Some(ClockReading { ledger, replica, asked_us, said_us, answered_us: unix_us() })
    }

    /// The lowest height that it still serves, given one that it does.
    pub(super) async fn first_held(&self, mut held: u64) -> Result<u64> {
        let (mut pruned, mut guess) = (0, 1);
        while pruned + 1 < held {
            match self.next_block(&mut None, guess, false).await {
                Ok(_) => held = guess,
                Err(status) if status.code() == Code::NotFound => pruned = guess,
                Err(status) => bail!("height {guess}: {}", status.message()),
            }
            guess = pruned.midpoint(held);
        }
        Ok(held)
    }

    /// Its signed header at `height`, unless it has not kept that one.
    pub(super) async fn header(&self, height: u64) -> Result<Option<SignedHeader>> {
        let request = pb::HeaderAtRequest { height };
        match self.ask(|client| async move { client.relay().header_at(request).await }).await {
            Err(status) if status.code() == Code::NotFound => Ok(None),
            reply => Ok(Some(SignedHeader::from_bytes(reply?.finality)?)),
        }
    }

    /// The newest certificates that its light client of `source` relies on.
    pub(super) async fn trusted_certificates(&self, source: LedgerId) -> Result<Vec<Certificate>> {
        let request = pb::TrustedCertificatesRequest {
            source: source.0.into(),
            page: Some(pb::Span::default()),
        };
        let reply =
            self.ask(|client| async move { client.relay().trusted_certificates(request).await });
        Ok(reply
            .await?
            .certificates
            .into_iter()
            .map(Certificate::from_bytes)
            .collect::<Result<_, _>>()?)
    }

    /// Its final blocks at `heights`.
    pub(super) fn blocks(
        &self,
        heights: Range<u64>,
        with_blocks: bool,
    ) -> impl Stream<Item = Result<pb::FinalBlock>> {
        stream::try_unfold((heights, None), move |(mut heights, mut open)| async move {
            let Some(height) = heights.next() else { return Ok(None) };
            let block = self.next_block(&mut open, height, with_blocks).await;
            Ok(Some((block.with_context(|| format!("height {height}"))?, (heights, open))))
        })
    }

    async fn next_block(
        &self,
        open: &mut Option<Streaming<pb::FinalBlock>>,
        from_height: u64,
        with_blocks: bool,
    ) -> Result<pb::FinalBlock, Status> {
        if let Some(stream) = open
            && let Ok(Some(block)) = patiently(stream.message()).await
        {
            return Ok(block);
        }
        let reopen = |client: Stub| async move {
            let request = pb::FollowRequest {
                from_height,
                with_blocks,
                before_gap: false,
                or_lane_from: None,
            };
            let mut stream = client.ledger().follow(request).await?.into_inner();
            let block = stream.message().await?.ok_or(Status::unavailable("the stream ended"))?;
            Ok(Response::new((stream, block)))
        };
        let (stream, block) = self.ask(reopen).await?;
        *open = Some(stream);
        Ok(block)
    }

    /// The first of `wanted` on the lane to `destination`, and as many more as it will send.
    /// `None` if it has pruned them.
    pub(super) async fn read(
        &self,
        destination: LedgerId,
        wanted: Range<u64>,
        size: u64,
    ) -> Result<Option<BatchWithProof>> {
        let request = pb::ReadMessagesRequest {
            destination: destination.0.into(),
            sequences: Some(pb::Span { start: wanted.start, end: wanted.end }),
            size,
            max_bytes: READ_BYTES,
        };
        match self.ask(|client| async move { client.relay().read_messages(request).await }).await {
            Err(status) if status.code() == Code::NotFound => Ok(None),
            reply => Ok(Some(BatchWithProof::from_bytes(reply?.batch)?)),
        }
    }

    /// Every balance, by account and then asset.
    pub(super) async fn balances(&self, assets: u16) -> Result<Vec<u128>> {
        let mut balances = Vec::new();
        loop {
            let request = pb::BalancesRequest { first: balances.len() as u64 / u64::from(assets) };
            let page =
                self.ask(|client| async move { client.ledger().balances(request).await }).await?;
            if page.balances.is_empty() {
                return Ok(balances);
            }
            balances.extend(pb::unpack_balances(&page.balances));
        }
    }

    /// The limits of its inbound lanes.
    pub(super) async fn limits(&self) -> Result<Vec<LaneSummary>> {
        let ask =
            |client: Stub| async move { client.relay().limits(pb::LimitsRequest::default()).await };
        Ok(Vec::from_bytes(self.ask(ask).await?.answer)?)
    }

    /// The evidence that its ledger has recorded.
    pub(super) async fn evidence(&self) -> Result<Vec<Evidence>> {
        let mut evidence = Vec::new();
        loop {
            let request = pb::EvidenceRequest { skip: evidence.len() as u64 };
            let page =
                self.ask(|client| async move { client.relay().evidence(request).await }).await?;
            if page.evidence.is_empty() {
                return Ok(evidence);
            }
            for piece in page.evidence {
                evidence.push(Evidence::from_bytes(piece)?);
            }
        }
    }
}

/// Repeats a request that fails for a passing reason. A failure during a backfill is not counted,
/// until [`LONGEST_BACKFILL`] has passed.
async fn with_retries<T, F, B>(
    request: impl Fn() -> F,
    is_backfilling: impl Fn() -> B,
) -> Result<T, Status>
where
    F: Future<Output = Result<T, Status>>,
    B: Future<Output = bool>,
{
    let (mut attempts, began) = (1..ATTEMPTS, Instant::now());
    loop {
        let status = match patiently(request()).await {
            Err(status) if is_passing(&status) => status,
            answer => return answer,
        };
        let is_excused = began.elapsed() < LONGEST_BACKFILL && is_backfilling().await;
        if !is_excused && attempts.next().is_none() {
            return Err(status);
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

async fn patiently<T>(answer: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    timeout(PATIENCE, answer).await.unwrap_or(Err(Status::deadline_exceeded("no answer")))
}

pub(super) fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Status>().is_some_and(|status| status.code() == Code::NotFound)
}

fn is_passing(status: &Status) -> bool {
    !matches!(status.code(), Code::NotFound | Code::InvalidArgument | Code::DeadlineExceeded)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks a replica that refuses for `refuses_s` seconds, and backfills for `backfills_s`.
    async fn is_answered(refuses_s: u64, backfills_s: u64) -> bool {
        let began = Instant::now();
        let request = || async move {
            let is_back = began.elapsed().as_secs() >= refuses_s;
            is_back.then_some(()).ok_or_else(|| Status::unavailable("ask another"))
        };
        with_retries(request, || async move { began.elapsed().as_secs() < backfills_s })
            .await
            .is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn the_audit_waits_for_a_slow_backfill() {
        assert!(is_answered(60, 60).await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_audit_gives_up_on_an_endless_backfill_and_on_any_other_lasting_refusal() {
        assert!(!is_answered(140, 140).await);
        assert!(!is_answered(11, 0).await);
    }
}
