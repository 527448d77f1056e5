//! How each era ended on a lane, so that a reader can tell whether a fork's two branches may have
//! given one id to two messages (ledger.md, "Ids").

use std::collections::BTreeSet;

use tidewater_protocol::{Era, Evidence, LedgerId, Sequence, canonical};

use super::RelayState;

/// The end of one of a source's eras, on one of its lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EraEnd {
    /// The era that ended.
    pub era: Era,
    /// The era that the recovery began.
    pub next_era: Era,
    /// Every number below this one was given out before `era`.
    pub first: Sequence,
    /// The size of the lane when `next_era` began.
    pub end: Sequence,
    /// Where the adoption resumed the lane, if that was below its cursor. Only a destination knows this.
    pub reopened: Option<Sequence>,
    /// Whether the recovery may have left the validators as they were. Its cause was then the ledger.
    pub keeps_committee: bool,
    /// Whether evidence holds two conflicting headers of `era`.
    pub is_proved: bool,
    /// Whether evidence holds a header of `era` that conflicts with what validators signed.
    pub is_disputed: bool,
}

canonical!(struct EraEnd {
    era, next_era, first, end, reopened, keeps_committee, is_proved, is_disputed
});

impl EraEnd {
    /// Whether the recovery counts as that of a fork.
    pub fn is_fork(&self) -> bool {
        self.keeps_committee || self.is_proved
    }
}

/// What one of a lane's two ledgers knows of the eras of the lane's source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaneEras {
    /// The source's present era, or the one that the destination has adopted.
    pub era: Era,
    /// How the earlier eras ended, oldest first.
    pub ends: Vec<EraEnd>,
    /// The eras of which this ledger's evidence holds two conflicting headers.
    pub forked: BTreeSet<Era>,
}

canonical!(struct LaneEras { era, ends, forked });

impl RelayState {
    /// What this ledger knows of the eras on its lanes to and from `peer`, in that order.
    pub fn lane_eras(&self, peer: LedgerId) -> (LaneEras, LaneEras) {
        let of = |source, era, ends| {
            let forks = self.evidence().iter().filter(|it| it.is_fork() && it.source() == source);
            LaneEras { era, ends, forked: forks.map(|it| it.subject().era).collect() }
        };
        let adopted = self.clients.get(peer.index()).map(|it| it.era()).unwrap_or_default();
        (
            of(self.config.ledger, self.era(), self.outbound_era_ends(peer)),
            of(peer, adopted, self.inbound_era_ends(peer)),
        )
    }

    /// The ends of this ledger's eras on its lane to `destination`, oldest first. An earlier release's
    /// restores are left out, since the messages after those have a stamp of their own.
    fn outbound_era_ends(&self, destination: LedgerId) -> Vec<EraEnd> {
        let mut committee = self.config.admission.start(&self.config.genesis).1;
        let (mut era, mut first, mut ends) = (Era(0), Sequence(0), Vec::new());
        for start in self.recoveries() {
            let change = self.epochs.epoch_changes.iter().rfind(|it| it.header.era == era);
            let last = change.map_or(committee, |it| it.next());
            let (next_era, end) = (start.header.era, start.header.lane_head(destination).size);
            let ended = EraEnd { era, next_era, first, end: Sequence(end), ..EraEnd::default() };
            let mut ended = self.with_evidence(self.config.ledger, ended);
            // A missed handover is another reason to keep the committee. And an earlier release gave
            // out bare ids after every recovery, which must hold unless evidence speaks against them.
            let is_exempt = change.is_some_and(|it| it.awaits_certificate())
                || next_era <= self.past_restores.last_era;
            ended.keeps_committee = last.members() == start.recovery.committee.members()
                && (ended.is_disputed || !is_exempt);
            ends.extend((next_era > self.restored_era()).then_some(ended));
            (committee, era, first) = (&start.recovery.committee, next_era, ended.end);
        }
        ends
    }

    /// The ends of the eras of `source` that this ledger has adopted under this release, oldest first.
    fn inbound_era_ends(&self, source: LedgerId) -> Vec<EraEnd> {
        let ends = self.peer_logs.era_ends.get(&source).into_iter().flatten();
        Vec::from_iter(ends.map(|it| self.with_evidence(source, *it)))
    }

    /// Notes the adoption that ended an era of `source`.
    pub(super) fn log_era_end(&mut self, source: LedgerId, ended: EraEnd) {
        let ends = self.peer_logs.era_ends.entry(source).or_default();
        let first = ends.last().map_or(Sequence(0), |it| it.end);
        ends.push(EraEnd { first, ..ended });
    }

    fn with_evidence(&self, source: LedgerId, ended: EraEnd) -> EraEnd {
        let has = |is_of_kind: fn(&Evidence) -> bool| {
            let subjects =
                self.evidence().iter().filter(|it| is_of_kind(it)).map(Evidence::subject);
            subjects.map(|it| (it.source, it.era)).any(|it| it == (source, ended.era))
        };
        EraEnd {
            is_proved: has(Evidence::is_fork),
            is_disputed: has(Evidence::is_dispute),
            ..ended
        }
    }
}
