//! A Byzantine relayer that colludes with the Byzantine validators and replicas. It follows the
//! votes, so it has each certificate as soon as any honest relayer does.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use tidewater_protocol::testing::{finalize_by, vote_key};
use tidewater_protocol::{
    Certificate, Checkpoint, CheckpointSignature, Committee, Delivery, Digest, Header, Lane,
    LedgerId, MessageBatch, Sequence, Submission, ValidatorIndex, Vote, VoteKey,
};

use crate::invariants::{QUORUM, committee_of};
use crate::net::{Mailbox, Name, Packet};
use crate::nodes::Caller;
use crate::world::{NETWORK, other};

/// How many invalid submissions are kept for a Byzantine replica to propose.
const KEPT_SUBMISSIONS: usize = 3;

pub struct ByzantineRelayer {
    caller: Caller,
    votes: BTreeMap<Checkpoint, BTreeMap<ValidatorIndex, CheckpointSignature>>,
    /// Valid deliveries, kept for replay attacks.
    past: Vec<Delivery>,
}

impl ByzantineRelayer {
    pub fn new(caller: Caller) -> Self {
        Self { caller, votes: BTreeMap::new(), past: Vec::new() }
    }

    pub async fn live(mut self, mut mailbox: Mailbox) -> Result<()> {
        while let Some((_, packet)) = mailbox.recv().await {
            let Packet::Votes(votes) = &*packet else { continue };
            for Vote { checkpoint, signer: seat, signature } in votes {
                let votes = self.votes.entry(checkpoint.clone()).or_default();
                match votes.insert(*seat, signature.clone()).is_none().then_some(votes.len()) {
                    Some(1) => drop(self.lie_about(checkpoint).await),
                    Some(QUORUM) => drop(self.misdeliver(checkpoint).await),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Runs the attacks that need no honest signature.
    async fn lie_about(&self, truth: &Checkpoint) -> Option<()> {
        let (world, committee) = (&self.caller.world, committee_of(truth));
        let number = *world.setup.byzantine_validators.first()?;
        let (key, liar) = (vote_key(number), Name::Validator { number, twin: true });
        let seat = committee.index_of(&key.public_key())?;
        let forged = Checkpoint { block: Digest::of(b"forged"), ..truth.clone() };
        let mut vote = match truth.next {
            Some(_) => Vote::sign(forged, seat, &key),
            None => Vote::sign_batch(&[(forged, seat)], &key).remove(0),
        };
        let lie = match world.rng.within(0..10) {
            0 => "attacks: a vote for what is not final",
            1 => {
                vote.checkpoint = truth.clone();
                "attacks: a vote with a bad signature"
            }
            2 => return self.forge(truth, committee),
            3 => return self.show_unfinalized_header(truth).await,
            _ => return None,
        };
        world.note(lie, liar);
        world.post(liar, Name::is_relayer, Packet::Votes(vec![vote]));
        Some(())
    }

    /// Forges a lane that only the Byzantine validators sign. The certificate may claim other
    /// signers too.
    fn forge(&self, truth: &Checkpoint, committee: &Committee) -> Option<()> {
        let (world, destination) = (&self.caller.world, other(truth.source));
        let (mut source, mut checkpoint) = (NETWORK.source(truth.source), truth.clone());
        let size = truth.lane(destination)?.size + 1;
        (0..size).for_each(|_| _ = source.send(destination, b"forged"));
        checkpoint
            .edit_rows(|rows| rows.outbound[destination.index()] = source.tree(destination).head());
        // Both kinds of certificate are forged, in turn.
        let is_aggregate = truth.height.0.is_multiple_of(2);
        let sign = |key: VoteKey| {
            let (checkpoint, seat) = (checkpoint.clone(), committee.index_of(&key.public_key())?);
            Some(match is_aggregate {
                true => Vote::sign(checkpoint, seat, &key),
                false => Vote::sign_batch(&[(checkpoint, seat)], &key).remove(0),
            })
        };
        let votes = Vec::from_iter(
            world.setup.byzantine_validators.iter().filter_map(|&it| sign(vote_key(it))),
        );
        let votes = Vec::from_iter(votes.iter().map(|vote| (vote.signer, &vote.signature)));
        let claimed = if world.rng.percent(50) { committee.len() } else { votes.len() };
        let certificate = certificate_claiming(claimed, &checkpoint, &votes)?;
        let attack = match is_aggregate {
            true => "attacks: a forged lane under a BLS aggregate",
            false => "attacks: a forged lane under batch votes",
        };
        let excerpt = source.batch(destination, 0..size, size);
        self.inject(attack, destination, Delivery { certificate, batch: excerpt })
    }

    /// Shows the validators a header that only a Byzantine replica has signed.
    async fn show_unfinalized_header(&self, truth: &Checkpoint) -> Option<()> {
        let world = &self.caller.world;
        let &(ledger, index) =
            world.setup.byzantine_replicas.iter().find(|it| it.0 == truth.source)?;
        let last = self.caller.header_at(ledger, truth.height).await.ok()?.header().clone();
        let header =
            Header { height: last.height.next(), parent: last.digest(), next: None, ..last };
        let mut finality = finalize_by(&header, [index]);
        if world.rng.percent(50) {
            finality.signatures =
                (0..3).map(|claimed| (claimed, finality.signatures[0].1)).collect();
        }
        let byzantine = Name::Replica { ledger, index, twin: true };
        world.note("attacks: a header that is not final", byzantine);
        world.post(byzantine, Name::is_validator, Packet::Checkpoint(finality, Vec::new()));
        Some(())
    }

    /// Runs the attacks that a relayer can make with valid votes.
    async fn misdeliver(&mut self, checkpoint: &Checkpoint) -> Option<()> {
        let (world, destination) = (self.caller.world.clone(), other(checkpoint.source));
        let size = checkpoint.lane(destination)?.size;
        let (last, recent) = (size.checked_sub(1)?, size.saturating_sub(20));
        match world.rng.within(0..8) {
            0 | 1 => {
                let delivery = self.deliver(checkpoint, last..size, QUORUM).await?;
                self.inject("attacks: a skip", destination, delivery)
            }
            2 => {
                let delivery = self.deliver(checkpoint, recent..size, QUORUM - 1).await?;
                self.inject("attacks: one vote short", destination, delivery.clone());
                let votes = self.votes[checkpoint].iter().map(|(seat, it)| (*seat, it));
                let votes = Vec::from_iter(votes.take(QUORUM - 1));
                let certificate = certificate_claiming(QUORUM, checkpoint, &votes)?;
                let padded = Delivery { certificate, ..delivery };
                self.inject("attacks: one vote forged", destination, padded)
            }
            3 => {
                let mut delivery = self.deliver(checkpoint, recent..size, QUORUM).await?;
                let run = &mut delivery.batch.messages;
                let mut packed = run.packed().to_vec();
                *packed.last_mut()? ^= 1;
                *run = MessageBatch::from_packed(run.lane(), run.first(), packed.into()).ok()?;
                self.inject("attacks: an altered message", destination, delivery)
            }
            4 => {
                let delivery = self.deliver(checkpoint, recent..size, QUORUM).await?;
                self.inject("attacks: the wrong destination", checkpoint.source, delivery)
            }
            _ => {
                let range = recent..world.rng.within(recent..size) + 1;
                self.past.extend(self.deliver(checkpoint, range, QUORUM).await);
                let delivery = world.rng.any(&self.past)?.clone();
                self.inject("attacks: a replay", delivery.lane().destination, delivery)
            }
        }
    }

    async fn deliver(
        &self,
        checkpoint: &Checkpoint,
        range: Range<u64>,
        signers: usize,
    ) -> Option<Delivery> {
        let lane = Lane { source: checkpoint.source, destination: other(checkpoint.source) };
        let (range, head) =
            (Sequence(range.start)..Sequence(range.end), checkpoint.lane(lane.destination)?);
        let excerpt = self.caller.read(lane, range, *head).await?;
        let votes = self.votes[checkpoint].iter().take(signers).map(|(seat, it)| (*seat, it));
        let certificate =
            Certificate::from_votes(checkpoint.clone(), committee_of(checkpoint), votes);
        Some(Delivery { certificate: certificate.ok()?, batch: excerpt })
    }

    /// Submits an invalid delivery, and gives a copy to the ledger's Byzantine replica to propose.
    fn inject(&self, attack: &'static str, ledger: LedgerId, delivery: Delivery) -> Option<()> {
        let Caller { world, me } = &self.caller;
        world.note(attack, (ledger, delivery.range()));
        world.submit(*me, ledger, Submission::Delivery(delivery.clone()));
        let hold = &mut world.invalid_submissions.lock()[ledger.index()];
        hold.insert(0, Submission::Delivery(delivery));
        hold.truncate(KEPT_SUBMISSIONS);
        Some(())
    }
}

/// A certificate that names `claimed` signers. Those beyond `votes` get a copy of the first signature.
fn certificate_claiming(
    claimed: usize,
    checkpoint: &Checkpoint,
    votes: &[(ValidatorIndex, &CheckpointSignature)],
) -> Option<Certificate> {
    let (committee, &(_, copy)) = (committee_of(checkpoint), votes.first()?);
    let others = committee.indices().filter(|seat| votes.iter().all(|(signer, _)| signer != seat));
    let votes = votes.iter().copied().chain(others.map(|seat| (seat, copy))).take(claimed);
    Certificate::from_votes(checkpoint.clone(), committee, votes).ok()
}
