//! A simulated validator: the product's voting logic, signer and write-ahead log, on a disk that
//! can crash.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use tidewater_ledger_store::{Disk, File};
use tidewater_protocol::testing::vote_key;
use tidewater_protocol::{Header, Height, Lane, LedgerId, Vote};
use tidewater_validator::{
    Signer, SourceQuery, SourceReply, VoteLog, VoteLogError, Voting, VotingOutcome, VotingStep,
    WalStorage, new_vote_log,
};

use super::rotation::RotationNode;
use super::{Caller, REPEAT};
use crate::attack::private_handover::public_votes;
use crate::net::{Mailbox, Name, Packet};
use crate::storage::Drive;
use crate::world::{ALL_LEDGERS, LEDGERS};

const FILE: &str = "journal";

struct Validator {
    caller: Caller,
    signer: Signer,
    rotation: RotationNode,
    /// For each source, the height of the newest checkpoint that has been handled.
    dealt_with: [Height; ALL_LEDGERS],
    /// The votes sent since this validator started.
    posted: BTreeMap<(LedgerId, Height), Vote>,
}

pub async fn live(caller: Caller, number: u16, drive: Drive, mut mailbox: Mailbox) -> Result<()> {
    let Caller { world, me } = caller.clone();
    if drive.disk.contents(FILE).is_none() {
        drive.disk.damage(FILE, |bytes| *bytes = new_vote_log(LEDGERS.len()));
    }
    let mut journal =
        match VoteLog::open(SimulatedWalStorage(drive.disk.open(FILE)?), &world.genesis) {
            Err(VoteLogError::Io(error)) => return Err(error.into()),
            journal => journal?,
        };
    world.check_invariants(|invariants| {
        invariants.votes.on_journal_opened(me, drive.id, journal.histories())
    });
    let mut signer = Signer::new(&world.genesis, vote_key(number), journal.histories());
    let rotation = RotationNode::open(caller.clone(), &mut signer)?;
    let mut validator = Validator {
        caller,
        signer,
        rotation,
        dealt_with: Default::default(),
        posted: BTreeMap::new(),
    };
    let (mut packets, mut repeat_at) = (Vec::new(), world.now() + REPEAT);
    loop {
        world.signed.lock().insert(
            me,
            std::array::from_fn(|it| validator.signer.newest(LedgerId(it as u16)).cloned()),
        );
        tokio::select! {
            biased;
            () = world.sleep(repeat_at.saturating_sub(world.now())) => {
                validator.repeat().await;
                repeat_at = world.now() + REPEAT;
            }
            _ = mailbox.recv_many(&mut packets, 4096) => {}
        }
        validator.on_packets(std::mem::take(&mut packets)).await;
        let Some(batch) = validator.signer.take_batch() else { continue };
        world.sleep(world.rng.ms(0..20)).await;
        let votes = batch.sign().release(journal.record(&batch)?);
        for vote in &votes {
            world.check_invariants(|invariants| invariants.on_vote(number, drive.id, vote));
            validator.posted.insert((vote.checkpoint.source, vote.checkpoint.height), vote.clone());
        }
        validator.post(votes);
    }
}

impl Validator {
    fn post(&self, votes: Vec<Vote>) {
        let Caller { world, me } = &self.caller;
        world.post(*me, Name::collects, Packet::Votes(public_votes(world, *me, votes)));
    }

    /// Handles a batch of packets. A source that does not answer is asked only once in a batch,
    /// since it resends its headers anyway.
    async fn on_packets(&mut self, packets: Vec<(Name, Arc<Packet>)>) {
        let mut is_silent = [false; ALL_LEDGERS];
        for (from, packet) in packets {
            match &*packet {
                Packet::Checkpoint(finality, _) => {
                    let (source, height) = (finality.header.ledger.index(), finality.header.height);
                    if is_silent[source] || height <= self.dealt_with[source] {
                        continue;
                    }
                    let Ok(block) = finality.verify(&self.signer.chain().current_genesis()) else {
                        continue;
                    };
                    let ledger = block.header().ledger;
                    match self.vote(ledger, Voting::streamed(block, Vec::new())).await {
                        true => self.dealt_with[source] = height,
                        false => is_silent[source] = true,
                    }
                }
                &Packet::Sign(source, height) => match self.posted.get(&(source, height)) {
                    Some(vote) => self.post(vec![vote.clone()]),
                    None if self.signer.committees(source).is_none() => {}
                    None if std::mem::replace(&mut is_silent[source.index()], true) => {}
                    None => {
                        if let Ok(block) = self.caller.header_at(source, height).await {
                            is_silent[source.index()] =
                                !self.vote(source, Voting::requested(block)).await;
                        }
                    }
                },
                other => self.rotation.on_packet(from, other, &mut self.signer),
            }
        }
    }

    /// Posts the newest vote on each source and all on handovers, and looks for handovers to sign.
    async fn repeat(&mut self) {
        self.rotation.repeat(&mut self.signer);
        for source in self.signer.chain().current_genesis().ledger_ids() {
            let signed = self.posted.values().filter(|vote| vote.checkpoint.source == source);
            let repeated = signed.rev().enumerate();
            let repeated =
                repeated.filter(|(age, vote)| *age == 0 || vote.checkpoint.next.is_some());
            let votes = repeated.map(|(_, vote)| vote.clone()).collect();
            self.post(votes);

            let hands_over = self.signer.newest(source).filter(|newest| newest.next.is_some());
            let is_unsettled = self.signer.committees(source).is_some_and(|roster| {
                roster.oldest_active_epoch()
                    < hands_over.map_or(roster.epoch(), |it| it.epoch.next())
            });
            if is_unsettled {
                self.vote(source, Voting::handovers(source)).await;
            }
        }
    }

    /// Runs `voting` to its end, and returns whether its checkpoint has been handled.
    async fn vote(&mut self, source: LedgerId, mut voting: Voting) -> bool {
        let (mut reply, mut has_proofs) = (None, false);
        let outcome = loop {
            let is_published = |it: &Header| self.posted.contains_key(&(it.ledger, it.height));
            match voting.step(&mut self.signer, reply, is_published) {
                VotingStep::Ask(query) => reply = Some(ask(&self.caller, source, query).await),
                VotingStep::Done(outcome) => break outcome,
            }
            has_proofs = matches!(reply, Some(SourceReply::Proofs(_)));
        };
        if outcome == VotingOutcome::Forked || outcome == VotingOutcome::NotYet && has_proofs {
            self.caller.world.counters.lock().add("refusals to sign the other branch", 1);
        }
        !matches!(
            outcome,
            VotingOutcome::NotYet | VotingOutcome::ProofsPruned | VotingOutcome::OffChain
        )
    }
}

async fn ask(caller: &Caller, source: LedgerId, query: SourceQuery) -> SourceReply {
    let reply = async {
        match query {
            SourceQuery::Handovers(roster) => {
                Ok(SourceReply::Handovers(caller.read_roster(*roster).await?.into()))
            }
            SourceQuery::Proofs(lanes) => {
                let mut proofs = Vec::new();
                for (destination, old, new) in lanes {
                    let lane = Lane { source, destination };
                    proofs.push((destination, caller.consistency(lane, old.size, new.size).await?));
                }
                Ok(SourceReply::Proofs(proofs))
            }
        }
    };
    reply.await.unwrap_or_else(SourceReply::Failed)
}

/// The write-ahead log's storage, on a simulated disk.
struct SimulatedWalStorage(Arc<dyn File>);

impl WalStorage for SimulatedWalStorage {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut image = vec![0; self.0.size()? as usize];
        self.0.read(0, &mut image).map(|()| image)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset as u64, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}
