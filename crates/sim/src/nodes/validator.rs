//! A validator: the product's signer behind the product's journal, on a disk that can crash.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use tidewater_committee::{Declined, Journal, JournalError, Lineage, Medium, Signer, new_journal};
use tidewater_proof::testing::vote_key;
use tidewater_proof::{Final, Height, Lane, LedgerId, Vote};
use tidewater_store::{Disk, File};
use tidewater_wire::Unanswered;

use super::{Caller, REPEAT};
use crate::drive::Drive;
use crate::net::{Letter, Mailbox, Name};
use crate::world::LEDGERS;

const FILE: &str = "journal";

struct Validator {
    caller: Caller,
    signer: Signer,
    /// By source, the newest checkpoint that needs no more attention.
    dealt_with: [Height; 2],
    /// This life's votes.
    posted: BTreeMap<(LedgerId, Height), Vote>,
}

pub async fn live(caller: Caller, number: u16, drive: Drive, mut mailbox: Mailbox) -> Result<()> {
    let Caller { world, me } = caller.clone();
    if drive.disk.contents(FILE).is_none() {
        drive.disk.damage(FILE, |bytes| *bytes = new_journal(LEDGERS.len()));
    }
    let mut journal = match Journal::open(Sectors(drive.disk.open(FILE)?), &world.genesis) {
        Err(JournalError::Io(error)) => return Err(error.into()),
        journal => journal?,
    };
    world.judge(|referee| referee.votes.on_journal_opened(me, drive.id, journal.pledges()));
    let signer = Signer::new(&world.genesis, vote_key(number), &journal);
    let mut validator =
        Validator { caller, signer, dealt_with: Default::default(), posted: BTreeMap::new() };
    let (mut letters, mut repeat_at) = (Vec::new(), world.now() + REPEAT);
    loop {
        tokio::select! {
            biased;
            () = world.sleep(repeat_at.saturating_sub(world.now())) => {
                validator.repeat().await;
                repeat_at = world.now() + REPEAT;
            }
            _ = mailbox.recv_many(&mut letters, 4096) => {}
        }
        validator.on_letters(std::mem::take(&mut letters)).await;
        let Some(batch) = validator.signer.take_batch() else { continue };
        world.sleep(world.dice.ms(0..20)).await;
        let votes = batch.sign().release(journal.record(&batch)?);
        for vote in &votes {
            world.judge(|referee| referee.on_vote(number, drive.id, vote));
            validator.posted.insert((vote.checkpoint.source, vote.checkpoint.height), vote.clone());
        }
        world.post(me, Name::collects, Letter::Votes(votes));
    }
}

impl Validator {
    /// A source that does not answer is asked once for all that has piled up: the rest is repeated.
    async fn on_letters(&mut self, letters: Vec<(Name, Arc<Letter>)>) {
        let (Caller { world, me }, mut is_silent) = (self.caller.clone(), [false; 2]);
        for (_, letter) in letters {
            match &*letter {
                Letter::Checkpoint(finality, _) => {
                    let (source, height) = (finality.header.ledger, finality.header.height);
                    let is_stale = self.signer.newest(source).is_some_and(|it| height < it.height);
                    let source = source.index();
                    if is_stale || is_silent[source] || height <= self.dealt_with[source] {
                        continue;
                    }
                    let Ok(block) = finality.verify(&world.genesis) else { continue };
                    match self.vote(&block).await {
                        Ok(()) => self.dealt_with[source] = height,
                        Err(_) => is_silent[source] = true,
                    }
                }
                &Letter::Sign(source, height) => match self.posted.get(&(source, height)) {
                    Some(vote) => world.post(me, Name::collects, Letter::Votes(vec![vote.clone()])),
                    None if std::mem::replace(&mut is_silent[source.index()], true) => {}
                    None => {
                        if let Ok(block) = self.caller.final_at(source, height).await {
                            is_silent[source.index()] = self.vote(&block).await.is_err();
                        }
                    }
                },
                _ => {}
            }
        }
    }

    /// Posts the newest vote on each source and all on handovers, and looks for handovers to sign.
    async fn repeat(&mut self) {
        for source in LEDGERS {
            let signed = self.posted.values().filter(|vote| vote.checkpoint.source == source);
            let repeated = signed.rev().enumerate();
            let repeated =
                repeated.filter(|(age, vote)| *age == 0 || vote.checkpoint.next.is_some());
            let votes = repeated.map(|(_, vote)| vote.clone()).collect();
            self.caller.world.post(self.caller.me, Name::collects, Letter::Votes(votes));

            let hands_over = self.signer.newest(source).filter(|newest| newest.next.is_some());
            let is_unsettled = self.signer.roster(source).is_some_and(|roster| {
                roster.settled() < hands_over.map_or(roster.epoch(), |it| it.epoch.next())
            });
            let changes =
                LEDGERS.iter().filter_map(|it| self.signer.roster(*it)).flat_map(|it| it.changes());
            let reached = self.signer.roster(source).map(|it| it.epoch());
            if let Some(change) = changes.into_iter().find(|it| Some(it.proposal.epoch) == reached)
            {
                self.caller.world.submit(
                    self.caller.me,
                    source,
                    tidewater_proof::Submission::CommitteeChange(change.clone()),
                );
            }
            if is_unsettled {
                _ = self.read_handovers(source).await;
            }
        }
    }

    /// An error means "try again".
    async fn vote(&mut self, block: &Final) -> Result<(), Unanswered> {
        let mut outcome = self.pledge(block).await?;
        if let Err(Declined::UnknownCommittee(_) | Declined::HandoverFirst(_)) = outcome {
            self.read_handovers(block.header().ledger).await?;
            outcome = self.pledge(block).await?;
        }
        if let Err(Declined::Conflict(_) | Declined::Unproven(_)) = outcome {
            self.caller.world.tally.lock().add("refusals to sign the other branch", 1);
        }
        match outcome {
            Err(
                Declined::UnknownCommittee(_) | Declined::HandoverFirst(_) | Declined::Unproven(_),
            ) => Err(Unanswered::NotYet),
            _ => Ok(()),
        }
    }

    async fn read_handovers(&mut self, source: LedgerId) -> Result<(), Unanswered> {
        let Some(roster) = self.signer.roster(source).cloned() else { return Ok(()) };
        for handover in self.signer.on_roster(self.caller.read_roster(roster).await?) {
            if !self.posted.contains_key(&(source, handover.header().height)) {
                _ = self.pledge(&handover).await?;
            }
        }
        Ok(())
    }

    /// Offers `block` to the signer, and once more with the proofs that it asks for.
    async fn pledge(&mut self, block: &Final) -> Result<Result<(), Declined>, Unanswered> {
        let lanes = match self.signer.on_final(block, Lineage::Proven(&[])) {
            Err(Declined::Unproven(lanes)) => lanes,
            outcome => return Ok(outcome),
        };
        let mut proofs = Vec::new();
        for (destination, old, new) in lanes {
            let lane = Lane { source: block.header().ledger, destination };
            match self.caller.consistency(lane, old.size, new.size).await {
                Err(Unanswered::Pruned) => return Ok(self.signer.on_final(block, Lineage::Pruned)),
                proof => proofs.push((destination, proof?)),
            }
        }
        Ok(self.signer.on_final(block, Lineage::Proven(&proofs)))
    }
}

/// The journal's medium on a simulated disk.
struct Sectors(Arc<dyn File>);

impl Medium for Sectors {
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
