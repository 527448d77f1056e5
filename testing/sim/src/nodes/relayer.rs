//! A simulated relayer: the product's aggregators, scheduler, monitors and evidence pool. It keeps
//! nothing across a restart.

use std::sync::Arc;

use anyhow::Result;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_aggregator::{
    AggregationOutcome, CommitteeChain, CommitteeHistory, Reply, Request, SourceAggregator,
};
use tidewater_connector::{CheckpointUpdate, LedgerError};
use tidewater_ledger_store::Lookup;
use tidewater_protocol::testing::identity_key;
use tidewater_protocol::{
    Attestation, BatchWithProof, Certificate, Committee, Confirmation, Epoch, Era, Evidence,
    Genesis, Handover, Height, Lane, LedgerId, Offence, SignedHeader, Submission, VerifiedEvidence,
    VerifiedHeader,
};
use tidewater_relayer::{
    Action, ClaimResponse, DeliveryScheduler, EvidenceInputs, EvidencePool, EvidenceRequest,
    Monitor, ReadRequest, TICK,
};
use tidewater_server::{LiveState, Runtime as _};

use super::{Caller, REPEAT};
use crate::net::{Mailbox, Name, Packet};
use crate::world::other;

enum Answer {
    Read(ReadRequest, Option<BatchWithProof>),
    Claim(Lane, ClaimResponse),
    Probe(Lane, bool),
    Roster(Box<CommitteeHistory>),
    Inputs(Box<EvidenceRequest>, EvidenceInputs),
    /// What the other ledger relies on from this source, and that ledger's own newest header.
    Trusted(LedgerId, Vec<(Certificate, Committee)>, Option<VerifiedHeader>),
}

/// What a relayer knows of one ledger.
struct Followed {
    aggregator: SourceAggregator,
    monitor: Monitor,
    checkpoint: Height,
    /// The header at that height.
    header: Option<SignedHeader>,
    /// The era and epoch of the ledger's newest header.
    term: (Era, Epoch),
    inbound: Height,
    /// Whether the ledger has frozen the lane from the other ledger.
    has_frozen: bool,
}

struct Relayer {
    caller: Caller,
    chain: CommitteeChain,
    scheduler: DeliveryScheduler,
    /// Genesis, with the register that the relayer knew when it last started.
    genesis: Arc<Genesis>,
    ledgers: Vec<Followed>,
    evidence_pool: EvidencePool,
    calls: FuturesUnordered<BoxFuture<'static, Option<Answer>>>,
}

pub async fn live(caller: Caller, mut mailbox: Mailbox) -> Result<()> {
    let mut chain = CommitteeChain::from_genesis(&caller.world.genesis);
    loop {
        chain = relay(caller.clone(), chain, &mut mailbox).await;
    }
}

/// Relays among the ledgers that `chain` has admitted. Returns the chain once it has admitted
/// another or new keys, since the product's relayer then starts its tasks again.
async fn relay(caller: Caller, chain: CommitteeChain, mailbox: &mut Mailbox) -> CommitteeChain {
    let (world, genesis) = (caller.world.clone(), Arc::new(chain.current_genesis()));
    let ledgers = genesis.ledger_ids().map(|ledger| Followed {
        aggregator: SourceAggregator::new(&genesis, ledger),
        monitor: Monitor::new(genesis.clone(), ledger),
        checkpoint: Height(0),
        header: None,
        term: Default::default(),
        inbound: Height(0),
        has_frozen: false,
    });
    let (scheduler, evidence_pool, calls) =
        (DeliveryScheduler::new(&genesis), EvidencePool::default(), Default::default());
    let ledgers = ledgers.collect();
    let mut relayer = Relayer {
        caller,
        chain,
        genesis: genesis.clone(),
        scheduler,
        ledgers,
        evidence_pool,
        calls,
    };
    let (mut packets, mut repeat_at, mut confirm_at) = (Vec::new(), world.now(), world.now());
    while genesis.lane_count(relayer.chain.current()) == genesis.ledger_count()
        && *relayer.chain.ring() == genesis.ring
    {
        tokio::select! {
            biased;
            Some(answer) = relayer.calls.next() => answer.into_iter().for_each(|it| relayer.on_answer(it)),
            _ = mailbox.recv_many(&mut packets, 4096) => {}
            () = world.sleep(TICK) => {}
        }
        packets.drain(..).for_each(|(from, packet)| relayer.on_packet(from, packet));
        if repeat_at <= world.now() {
            repeat_at = world.now() + REPEAT;
            relayer.ask_for_change();
            genesis.ledger_ids().for_each(|source| relayer.repeat(source));
        }
        if confirm_at <= world.now() {
            confirm_at = world.now() + 3 * REPEAT;
            for source in genesis.ledger_ids() {
                let destinations = genesis.ledger_ids().filter(|it| *it != source);
                destinations
                    .for_each(|destination| _ = relayer.confirm(Lane { source, destination }));
            }
        }
        genesis.ledger_ids().for_each(|source| relayer.collect_and_monitor(source));
        relayer.scheduler.poll(world.now()).into_iter().for_each(|action| relayer.run(action));
    }
    relayer.chain
}

impl Relayer {
    fn on_packet(&mut self, from: Name, packet: Arc<Packet>) {
        let (now, genesis) = (self.caller.world.now(), &self.genesis);
        if matches!(from, Name::Replica { ledger, .. } if ledger.index() >= self.ledgers.len()) {
            return;
        }
        match (&*packet, from) {
            (Packet::Votes(votes), Name::Validator { number, .. }) => {
                let from = identity_key(number).verifying_key();
                for vote in votes {
                    if let Some(source) = self.ledgers.get_mut(vote.checkpoint.source.index()) {
                        source.aggregator.on_vote(from, vote.clone());
                    }
                }
            }
            (Packet::RotationReply(Reply::Decided(change)), _) => _ = self.chain.extend(change),
            (Packet::Checkpoint(finality, batches), _) => {
                let (header, source) =
                    (&finality.header, &mut self.ledgers[finality.header.ledger.index()]);
                let is_news = header.height > source.checkpoint;
                let Some(Ok(finality)) = is_news.then(|| finality.verify(genesis)) else { return };
                (source.checkpoint, source.header) =
                    (header.height, Some(finality.proof().clone()));
                source.term = (header.era, header.next_epoch());
                let finalized = CheckpointUpdate {
                    finality,
                    consistency_proofs: None,
                    batches: batches.clone(),
                };
                source.monitor.on_finalized(&finalized);
                self.scheduler.on_finalized(now, finalized);
            }
            (Packet::Inbound(height, lanes, certificates), Name::Replica { ledger, .. }) => {
                let destination = &mut self.ledgers[ledger.index()];
                if *height > destination.inbound {
                    let lane = lanes[other(ledger).index()];
                    (destination.inbound, destination.has_frozen) = (*height, lane.frozen);
                    lanes.iter().for_each(|lane| self.scheduler.on_inbound(ledger, *lane));
                }
                for (_, certificate) in certificates {
                    if let Some(it) = self.ledgers.get_mut(certificate.checkpoint.source.index()) {
                        it.monitor.on_accepted(now, certificate.clone());
                    }
                }
            }
            _ => {}
        }
    }

    fn on_answer(&mut self, answer: Answer) {
        let now = self.caller.world.now();
        match answer {
            Answer::Read(read_request, excerpt) => {
                self.scheduler.on_read(now, read_request, excerpt)
            }
            Answer::Claim(lane, grant) => self.scheduler.on_claim(now, lane, grant),
            Answer::Probe(lane, has_arrived) => self.scheduler.on_probe(now, lane, has_arrived),
            Answer::Roster(roster) => {
                let roster = *roster;
                self.chain.merge(roster.committee_chain());
                let followed = &mut self.ledgers[roster.source().index()];
                if roster.era() > followed.aggregator.committees().era() {
                    self.scheduler.on_recovery(roster.source(), roster.era());
                }
                followed.monitor.on_history(roster.clone());
                let (aggregator, handovers) =
                    (&mut self.ledgers[roster.source().index()].aggregator, roster.handovers());
                let progress = |roster: &CommitteeHistory| {
                    (roster.era(), roster.epoch(), roster.oldest_active_epoch())
                };
                if progress(&roster) > progress(aggregator.committees()) {
                    aggregator.on_committees(roster);
                    handovers.into_iter().for_each(|handover| self.on_handover(handover));
                }
            }
            Answer::Inputs(request, inputs) => {
                let source = request.suspect.checkpoint().source;
                self.ledgers[source.index()].monitor.on_inputs(now, &request, inputs);
            }
            Answer::Trusted(source, trusted, newest) => {
                newest.inspect(|it| _ = self.ledgers[other(source).index()].monitor.on_newest(it));
                let (monitor, by) =
                    (&mut self.ledgers[source.index()].monitor, Some(other(source)));
                for (certificate, committee) in trusted {
                    if monitor.wants(by, &certificate.checkpoint)
                        && let Ok(certified) = certificate.verify(&committee)
                    {
                        monitor.on_trusted(by, certified, committee);
                    }
                }
            }
        }
    }

    fn on_handover(&mut self, handover: Handover) {
        self.scheduler.on_handover(handover);
    }

    fn ask_for_change(&self) {
        let (epoch, committee) = (self.chain.epoch(), self.chain.current().digest());
        let request = Packet::RotationRequest(Request { epoch, committee, offer: None });
        self.caller.world.post(self.caller.me, Name::is_validator, request);
    }

    /// Resubmits unfinished work for a source: committee changes, handovers, and the evidence that
    /// freezes its lane.
    fn repeat(&mut self, source: LedgerId) {
        let (Caller { world, me }, followed) = (self.caller.clone(), &self.ledgers[source.index()]);
        let mut roster = followed.aggregator.committees().clone();
        roster.on_chain(&self.chain);
        if let Some(change) = roster.change_due() {
            world.submit(me, source, Submission::CommitteeChange(change.clone()));
        }
        let aggregated = followed.aggregator.committees();
        if (aggregated.era(), aggregated.oldest_active_epoch()) < followed.term {
            self.call(async |caller| {
                caller.read_roster(roster).await.ok().map(Box::new).map(Answer::Roster)
            });
        }
        for height in followed.aggregator.uncertified_handovers() {
            world.post(me, Name::is_validator, Packet::Sign(source, height));
        }
        for handover in followed.aggregator.certified_handovers() {
            self.on_handover(handover.clone());
            world.submit(me, source, Submission::Handover(handover));
        }
        self.call(async move |caller| {
            let trusted = caller.ask(other(source), |replica, _| {
                let books = replica.state();
                let Some(client) = books.light_clients().get(source.index()) else {
                    return Ok(Lookup::NotYet);
                };
                let with_committee = |certificate: &Certificate| {
                    let claimed = &certificate.checkpoint;
                    let committee = books.relay_state().followed_committee(
                        source,
                        claimed.era,
                        claimed.epoch,
                    )?;
                    Some((certificate.clone(), committee))
                };
                let trusted = client.trusted_certificates(0..usize::MAX);
                let newest = replica.tip().borrow().as_ref().map(|tip| tip.finality.clone());
                Ok(Lookup::Found((trusted.filter_map(with_committee).collect(), newest)))
            });
            let (trusted, newest) = trusted.await.ok()?;
            Some(Answer::Trusted(source, trusted, newest))
        });
        let followed = &self.ledgers[other(source).index()];
        let mut pieces = self.evidence_pool.pieces().iter();
        let freezing = pieces.rfind(|(_, it)| it.freezes() && it.source() == source);
        // The source answers a dispute with a checkpoint, whose certificate names the signers.
        if let Some((dispute, _)) = freezing.filter(|(_, it)| it.offence() == Offence::Dispute) {
            world.submit(me, source, Submission::Evidence(dispute.clone()));
        }
        if let Some((evidence, _)) = freezing.filter(|_| !followed.has_frozen) {
            world.submit(me, other(source), Submission::Evidence(evidence.clone()));
        }
    }

    /// Shows each end of `lane` the other's newest checkpoint.
    fn confirm(&self, lane: Lane) -> Option<()> {
        let header = |ledger: LedgerId| self.ledgers[ledger.index()].header.clone();
        let (of_source, of_destination) = (header(lane.source)?, header(lane.destination)?);
        let applied = *of_destination.header.applied.get(lane.source.index())?;
        let sent = of_source.header.lane_head(lane.destination);
        (1..=sent.size).contains(&applied.size).then_some(())?;
        self.call(async move |caller| {
            let proof = caller.consistency(lane, applied.size, sent.size).await.ok()?;
            proof.verify(&applied, &sent).ok()?;
            for (to, signed_header, head) in
                [(lane.source, of_destination, sent), (lane.destination, of_source, applied)]
            {
                let confirmation = Confirmation { lane, signed_header, head, proof: proof.clone() };
                caller.world.submit(caller.me, to, Submission::Confirmation(confirmation));
            }
            None
        });
        Some(())
    }

    fn collect_and_monitor(&mut self, source: LedgerId) {
        let (Caller { world, me }, now) = (self.caller.clone(), self.caller.world.now());
        for outcome in self.ledgers[source.index()].aggregator.poll(now) {
            let followed = &mut self.ledgers[source.index()];
            match outcome {
                AggregationOutcome::Certified(certified) => {
                    world.note("certificates", (me, source, certified.checkpoint().height));
                    followed.monitor.on_certified(now, certified.clone());
                    self.scheduler.on_certified(now, certified);
                }
                AggregationOutcome::Fork(one, other) => self.accuse((&one).into(), (&other).into()),
                AggregationOutcome::Equivocation(one, other) => {
                    self.accuse(one.into(), other.into())
                }
                AggregationOutcome::Stalled => {
                    world.post(me, Name::is_validator, Packet::Sign(source, followed.checkpoint));
                }
            }
        }
        for request in self.ledgers[source.index()].monitor.poll(now) {
            self.call(async |caller| Some(fetch(caller, request).await));
        }
        for found in self.ledgers[source.index()].monitor.take_evidence() {
            self.file((found.evidence, found.verified));
        }
    }

    fn run(&mut self, action: Action) {
        let Caller { world, me } = &self.caller;
        match action {
            Action::Bundle { destination, deliveries } => {
                world.post(*me, |to| to.is_replica_of(destination), Packet::Bundle(deliveries));
            }
            Action::Submit(ledger, submission) => world.submit(*me, ledger, *submission),
            Action::Read(read_request) => self.call(async |caller| {
                let excerpt = caller
                    .read(read_request.lane, read_request.sequences.clone(), read_request.head)
                    .await;
                Some(Answer::Read(read_request, excerpt))
            }),
            Action::Probe { lane, end } => self.call(async move |caller| {
                caller.world.counters.lock().add("probes for overdue messages", 1);
                let awaited = caller.ask(lane.destination, |it, _| {
                    Ok(Lookup::Found(
                        it.with_pool(|pool| pool.lane(lane.source).map(|it| it.awaited())),
                    ))
                });
                Some(Answer::Probe(lane, awaited.await.ok().flatten() >= Some(end)))
            }),
            Action::Claim { lane, size, max_messages } => self.call(async move |caller| {
                caller.world.counters.lock().add("claims on a backlog", 1);
                // Every other relayer is listed, and so has a rank and a window.
                let key = match caller.me {
                    Name::Relayer(number) if number % 2 == 0 => {
                        Some(tidewater_protocol::VerifyingKey([number as u8; 32]))
                    }
                    _ => None,
                };
                let grant = caller.ask(lane.destination, |it, _| {
                    Ok(Lookup::Found(it.with_pool(|pool| {
                        pool.claim(
                            it.runtime().now(),
                            lane.source,
                            tidewater_protocol::Sequence(size),
                            max_messages,
                            key,
                        )
                    })))
                });
                let grant = grant
                    .await
                    .map(|chunk| chunk.map_or(ClaimResponse::Nothing, ClaimResponse::Chunk));
                Some(Answer::Claim(lane, grant.unwrap_or(ClaimResponse::Unanswered)))
            }),
        }
    }

    fn accuse(&mut self, one: Attestation, other: Attestation) {
        let claimed = one.checkpoint();
        let committee =
            self.ledgers[claimed.source.index()].aggregator.committees().committee(claimed.epoch);
        if let Some(found) = Evidence::find(&self.genesis, one, other, committee, &[]) {
            self.file(found);
        }
    }

    fn file(&mut self, (evidence, conviction): (Evidence, VerifiedEvidence)) {
        let Caller { world, me } = &self.caller;
        if self.evidence_pool.insert(&evidence, &conviction) {
            world.note(
                "pieces of evidence",
                (me, conviction.conflict(), conviction.offenders().len()),
            );
            world.check_invariants(|invariants| invariants.on_evidence(&evidence));
            world.submit(*me, other(conviction.source()), Submission::Evidence(evidence));
        }
    }

    fn call<F: Future<Output = Option<Answer>> + Send + 'static>(
        &self,
        call: impl FnOnce(Caller) -> F,
    ) {
        self.calls.push(call(self.caller.clone()).boxed());
    }
}

async fn fetch(caller: Caller, request: EvidenceRequest) -> Answer {
    let claimed = request.suspect.checkpoint();
    let finality = caller.header_at(claimed.source, claimed.height).await;
    let pruned = finality == Err(LedgerError::Pruned);
    let mut inputs = EvidenceInputs { pruned, finality: finality.ok(), ..Default::default() };
    for (destination, sequences, head) in request.reads.clone() {
        let lane = Lane { source: claimed.source, destination };
        inputs.read.extend(caller.read(lane, sequences, head).await);
    }
    Answer::Inputs(request.into(), inputs)
}
