//! Changes of committee, made as operators make them: new keys, new processes, a quorum's approvals.
//!
//! A newcomer takes the seat of the validator that it replaces, and one that has left cannot leave
//! again. Those who leave keep running, to hand over and then to stand idle.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use tidewater_connector::Source;
use tidewater_deploy::{Host, NetworkDir};
use tidewater_net::{NodeName, ValidatorEntry, keyfile};
use tidewater_protocol::{ApprovedProposal, Epoch};
use tidewater_validator::{Config, ProposalFile, ProposalInbox};
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::scenario::{Action, Episode};

/// Operators approve a committee once its newcomers run, but do not wait for ever for a dead one.
const NEWCOMERS_START: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Rotation {
    pub start: Duration,
    /// The committee afterwards.
    pub members: Vec<ValidatorEntry>,
    episode: usize,
    /// Who leaves, and who comes.
    swaps: Vec<(NodeName, NodeName)>,
    /// The change, and the inboxes of those who approved it. None if all who were to leave have left before.
    approved: Option<(ApprovedProposal, Vec<ProposalInbox>)>,
}

/// Makes every newcomer's keys and configuration, and has every change approved.
pub fn plan(dir: &NetworkDir, host: &Host, episodes: &[Episode]) -> Result<Vec<Rotation>> {
    let genesis = dir.network().genesis();
    let (mut members, mut epoch) = (dir.network().file().validators.clone(), Epoch(0));
    let mut number = u16::try_from(members.len())?;
    let mut rotations = Vec::new();
    for (place, episode) in
        episodes.iter().enumerate().filter(|(_, it)| it.action == Action::Rotate)
    {
        let names = Vec::from_iter(members.iter().map(|it| it.name));
        let ((sitting, _), mut swaps) = (ValidatorEntry::split(&members)?, Vec::new());
        for &leaver in &episode.who {
            if let Some(seat) = members.iter_mut().find(|it| it.name == leaver) {
                *seat = host.add_validator(number)?;
                swaps.push((leaver, NodeName::Validator(number)));
                number += 1;
            }
        }
        let mut approved = None;
        if !swaps.is_empty() {
            let mut file = ProposalFile::new(genesis.network, epoch, u64::MAX, members.clone());
            let mut inboxes = Vec::new();
            for &name in &names[..sitting.quorum()] {
                let config = Config::load(host.config(name))?;
                file.approve(genesis, &sitting, &keyfile::read_vote_key(&config.vote_key)?)?;
                inboxes.push(ProposalInbox::beside(&config.vote_key, genesis.network));
            }
            approved = Some((file.approved(genesis, &sitting)?, inboxes));
            epoch = epoch.next();
        }
        rotations.push(Rotation {
            start: episode.start,
            members: members.clone(),
            episode: place,
            swaps,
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
        let all = rotations.iter().map(|rotation| rotation.play(cluster, start, &sources));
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
    pub fn brings(&self, name: NodeName) -> bool {
        self.swaps.iter().any(|&(_, newcomer)| newcomer == name)
    }

    async fn play(&self, cluster: &Cluster, start: Instant, sources: &[Arc<dyn Source>]) {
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
            let honest = sources.iter().filter(|it| !cluster.captured().contains(&it.ledger()));
            join_all(honest.map(follow)).await;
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
