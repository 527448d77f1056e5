//! Changes of committee, made as operators make them: new keys, new processes, a quorum's approvals.
//!
//! A newcomer takes the seat of the validator that it replaces, and one that has left cannot leave
//! again. Those who leave keep running, to hand over and then to stand idle. A ledger joins by
//! such a change too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use tidewater_connector::Source;
use tidewater_deploy::{Host, NetworkDir};
use tidewater_net::{NodeName, ValidatorEntry, keyfile};
use tidewater_protocol::{ApprovedProposal, Committee, Epoch, LedgerId};
use tidewater_validator::{Config, ProposalFile, ProposalInbox};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::join::Join;
use crate::scenario::{Action, Episode, Scenario};
use crate::seed::Seed;

/// Operators approve a committee once its newcomers run, but do not wait for ever for a dead one.
const NEWCOMERS_START: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Rotation {
    pub start: Duration,
    /// The committee afterwards.
    pub members: Vec<ValidatorEntry>,
    committee: Committee,
    episode: usize,
    /// Who leaves, and who comes.
    swaps: Vec<(NodeName, NodeName)>,
    /// The ledger that this change admits, if any.
    join: Option<Join>,
    /// How many ledgers there are before the change, each of which hands over.
    peers: u16,
    /// The change, and the inboxes of those who approved it. None if all who were to leave have left before.
    approved: Option<(ApprovedProposal, Vec<ProposalInbox>)>,
}

/// Makes every newcomer's keys and configuration, and has every change approved. The ledgers that
/// are to join appear in the [latest](NetworkDir::latest) network at once.
pub fn plan(
    dir: &NetworkDir,
    host: &Host,
    run: (&Scenario, Seed),
    episodes: &[Episode],
) -> Result<Vec<Rotation>> {
    let (genesis, mut sitting) =
        (dir.network().genesis(), dir.network().genesis().committee.clone());
    let (mut members, mut epoch) = (dir.network().file().validators.clone(), Epoch(0));
    let mut addresses = genesis.addresses.clone();
    let mut number = u16::try_from(members.len())?;
    let (mut rotations, mut ledgers) = (Vec::new(), Vec::new());
    for (place, episode) in
        episodes.iter().enumerate().filter(|it| it.1.action.is_committee_change())
    {
        let (names, mut swaps) = (Vec::from_iter(members.iter().map(|it| it.name)), Vec::new());
        for &leaver in &episode.who {
            if let Some(seat) = members.iter_mut().find(|it| it.name == leaver) {
                *seat = host.add_validator(number)?;
                swaps.push((leaver, NodeName::Validator(number)));
                number += 1;
            }
        }
        let peers = genesis.lane_count(&sitting) as u16;
        let join = match episode.action {
            Action::Join(kind) => Some(Join::plan(dir, run, episodes, LedgerId(peers), kind)?),
            _ => None,
        };
        ledgers.extend(join.iter().map(|it| it.entry.clone()));
        let mut approved = None;
        let switches = matches!(episode.action, Action::Switch);
        if !swaps.is_empty() || join.is_some() || switches {
            let mut file = ProposalFile::new(genesis, epoch, u64::MAX, members.clone());
            file.ledgers = ledgers.clone();
            file.rules = if switches { sitting.rules().next() } else { sitting.rules() };
            let mut inboxes = Vec::new();
            for &name in &names[..sitting.quorum()] {
                let config = Config::load(host.config(name))?;
                file.approve(
                    genesis,
                    (&sitting, &addresses),
                    &keyfile::read_vote_key(&config.vote_key)?,
                )?;
                inboxes.push(ProposalInbox::beside(&config.vote_key, genesis.network));
            }
            let change = file.approved(genesis, (&sitting, &addresses))?;
            (sitting, epoch) = (change.proposal.check(genesis, &sitting)?, epoch.next());
            addresses = change.proposal.addresses_after(&addresses);
            dir.network().extend(Epoch(0), &sitting, &addresses);
            approved = Some((change, inboxes));
        }
        rotations.push(Rotation {
            start: episode.start,
            members: members.clone(),
            committee: sitting.clone(),
            episode: place,
            swaps,
            join,
            peers,
            approved,
        });
    }
    Ok(rotations)
}

/// The nodes that the network counts on at `time`.
pub fn sitting(founders: &[NodeName], rotations: &[Rotation], time: Duration) -> Vec<NodeName> {
    let swaps = || rotations.iter().filter(|it| it.start <= time).flat_map(|it| &it.swaps);
    let follow = |name, &(leaver, newcomer): &_| if name == leaver { newcomer } else { name };
    founders.iter().map(|&founder| swaps().fold(founder, follow)).collect()
}

/// Plays every rotation to its end. A ledger that is away holds up that end, but not the next start.
pub fn play(
    cluster: &Cluster,
    dir: &NetworkDir,
    rotations: &[Rotation],
    start: Instant,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (sources, _) = tidewater_connector::connect_all(dir.network(), dir.dialer(), 0);
        let all = rotations.iter().map(|rotation| rotation.play(cluster, dir, start, &sources));
        let closed = async {
            while !cluster.is_closed() {
                sleep(ASK_EVERY).await;
            }
        };
        tokio::select! { _ = join_all(all) => {}, () = closed => {} }
    });
    Ok(())
}

impl Rotation {
    pub fn committee(&self) -> Option<Committee> {
        self.approved.as_ref().map(|_| self.committee.clone())
    }

    pub fn brings(&self, name: NodeName) -> bool {
        let is_replica = |it: &Join| matches!(name, NodeName::Replica(of, _) | NodeName::Database(of) | NodeName::Chain(of) if of == it.ledger);
        self.swaps.iter().any(|&(_, newcomer)| newcomer == name) || self.join.iter().any(is_replica)
    }

    async fn play(
        &self,
        cluster: &Cluster,
        dir: &NetworkDir,
        start: Instant,
        sources: &[Arc<dyn Source>],
    ) {
        tokio::time::sleep_until((start + self.start).into()).await;
        cluster.began(self.episode);
        if let Some((approved, inboxes)) = &self.approved {
            let deadline = Instant::now() + NEWCOMERS_START;
            for &(_, newcomer) in &self.swaps {
                cluster.wait_for_listener(newcomer, deadline);
            }
            // A member that has never run as an honest validator has no inbox.
            inboxes.iter().for_each(|inbox| _ = inbox.put(approved));
            let follow = async |source: &Arc<dyn Source>| {
                while !has_handed_over(&**source, approved).await {
                    sleep(ASK_EVERY).await;
                }
            };
            let honest =
                (0..self.peers).map(LedgerId).filter(|it| !cluster.captured().contains(it));
            let handovers = join_all(honest.clone().map(|it| follow(&sources[it.index()])));
            let joining = async {
                let Some(join) = &self.join else { return };
                // Nothing more is expected of a newcomer once it has been captured.
                let capture =
                    cluster.episodes.iter().find(|it| it.captured().any(|it| it == join.ledger));
                let captured_at = start + capture.map_or(Duration::ZERO, |it| it.start);
                tokio::select! {
                    completed = join.complete(dir, honest.clone()) => cluster.note(completed),
                    () = tokio::time::sleep_until(captured_at.into()), if capture.is_some() => {}
                }
            };
            tokio::join!(handovers, joining);
        }
        cluster.released(self.episode, cluster.episodes[self.episode].who.len());
    }
}

/// Whether `source` keeps a certified handover to the proposed committee.
async fn has_handed_over(source: &dyn Source, approved: &ApprovedProposal) -> bool {
    let handovers = source.handovers(approved.proposal.epoch).await.unwrap_or_default();
    handovers
        .certified
        .iter()
        .any(|handover| handover.next.digest() == approved.proposal.next.digest())
}
