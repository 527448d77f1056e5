//! Changes of committee, made as operators make them: new keys, new processes, a quorum's approvals.
//!
//! A newcomer takes the seat of the validator that it replaces. One that has left cannot leave again.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_deploy::{Host, Site};
use tidewater_proof::Member;
use tidewater_wire::NodeName;

use super::stage::Stage;
use crate::scenario::{Action, Episode};

#[derive(Clone)]
pub struct Rotation {
    pub start: Duration,
    /// Who leaves, and who comes.
    swaps: Vec<(NodeName, NodeName)>,
}

impl Rotation {
    pub fn brings(&self, name: NodeName) -> bool {
        self.swaps.iter().any(|&(_, newcomer)| newcomer == name)
    }
}

/// Makes every newcomer's keys and configuration.
pub fn plan(site: &Site, host: &Host, episodes: &[Episode]) -> Result<Vec<Rotation>> {
    let mut members: Vec<Member> = site.network().genesis().committee.members().to_vec();
    let mut number = u16::try_from(members.len())?;
    let mut rotations = Vec::new();
    for episode in episodes.iter().filter(|episode| episode.action == Action::Rotate) {
        let mut swaps = Vec::new();
        for &leaver in &episode.who {
            if let Some(seat) = members.iter_mut().find(|it| it.name == leaver.to_string()) {
                *seat = host.add_validator(number)?;
                swaps.push((leaver, NodeName::Validator(number)));
                number += 1;
            }
        }
        rotations.push(Rotation { start: episode.start, swaps });
    }
    Ok(rotations)
}

/// The nodes that the network counts on at `time`.
pub fn sitting(founders: &[NodeName], rotations: &[Rotation], time: Duration) -> Vec<NodeName> {
    let swaps = || rotations.iter().filter(|it| it.start <= time).flat_map(|it| &it.swaps);
    let follow = |name, &(leaver, newcomer): &_| if name == leaver { newcomer } else { name };
    founders.iter().map(|&founder| swaps().fold(founder, follow)).collect()
}

pub fn play(_: &Stage, _: &Site, rotations: &[Rotation], _: Instant) -> Result<()> {
    ensure!(rotations.is_empty(), "the ledgers take no successions yet");
    Ok(())
}
