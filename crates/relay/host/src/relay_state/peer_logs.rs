//! What a ledger remembers of each peer beyond its blocks: the outcomes of its own messages, the peer's
//! eras, and the peer's last announcement.

use std::collections::BTreeMap;

use tidewater_protocol::{Era, Header, LedgerId, MessageId, Sequence, canonical};

use super::{EraEnd, EraLog, OutcomeLog, RelayState};
use crate::Event;

#[derive(Clone, Default)]
pub(super) struct PeerLogs {
    /// By destination.
    pub outcomes: BTreeMap<LedgerId, OutcomeLog>,
    /// By source.
    pub eras: BTreeMap<LedgerId, EraLog>,
    /// By source, the number of its last announcement of a limit.
    pub announced_at: BTreeMap<LedgerId, Sequence>,
    /// By source, what each adoption of its recoveries found.
    pub era_ends: BTreeMap<LedgerId, Vec<EraEnd>>,
}

canonical!(struct PeerLogs { outcomes, eras, announced_at, era_ends });

impl RelayState {
    /// The outcomes of the messages to `destination`, where `header` is the last block's.
    pub fn outcome_log(&self, destination: LedgerId, header: &Header) -> OutcomeLog {
        let log = self.peer_logs.outcomes.get(&destination).cloned();
        log.unwrap_or_else(|| OutcomeLog::after(settled_in(header, destination)))
    }

    /// Adds the outcomes in the `events` of the block after `parent` to their lanes' logs.
    pub(crate) fn log_outcomes<T>(&mut self, events: &[Event<T>], parent: &Header) {
        for event in events {
            let Event::Settled(settled) = event else { continue };
            let start = settled.sequences.start.max(settled_in(parent, settled.destination));
            let log = self.peer_logs.outcomes.entry(settled.destination);
            log.or_insert_with(|| OutcomeLog::after(start)).record(settled);
        }
    }

    /// Notes that message `id` announces a limit.
    pub(crate) fn on_announcement(&mut self, id: MessageId) {
        self.peer_logs.announced_at.insert(id.lane.source, id.sequence);
    }

    /// Whether an adoption has just moved the cursor back over an announcement of `source`.
    pub(crate) fn take_reopened_announcement(&mut self, source: LedgerId) -> bool {
        let Some(cursor) = self.light_client(source).map(|it| it.cursor()) else { return false };
        let announced_at = &mut self.peer_logs.announced_at;
        announced_at.get(&source) >= Some(&cursor) && announced_at.remove(&source).is_some()
    }

    /// What this ledger remembers of the eras of `source`.
    pub fn era_log(&self, source: LedgerId) -> EraLog {
        self.peer_logs.eras.get(&source).cloned().unwrap_or_default()
    }

    /// Notes that the lane from `source` has at most `kept` messages from before `era`.
    pub(crate) fn log_beginning(&mut self, source: LedgerId, era: Era, kept: Sequence) {
        // Only a forged announcement names an era that was not adopted.
        if self.light_client(source).is_some_and(|it| era <= it.era()) {
            self.peer_logs.eras.entry(source).or_default().begin(era, kept);
        }
    }

    /// An event for each ledger whose newest era has risen in the block of `header`.
    pub(crate) fn eras_learnt<T>(&self, header: &Header) -> impl Iterator<Item = Event<T>> {
        header.lanes().filter_map(|(source, head)| {
            let era = self.light_client(source)?.newest_era();
            let logged = self.peer_logs.eras.get(&source).map_or(Era(0), |it| it.newest);
            (era > logged).then_some(Event::EraKnown {
                source,
                era,
                answers_end: Sequence(head.size),
            })
        })
    }

    /// Notes the eras of which the block with this finished `header` has learnt.
    pub(super) fn log_newest_eras(&mut self, header: &Header) {
        for (source, head) in header.lanes() {
            let Some(newest) = self.light_client(source).map(|it| it.newest_era()) else {
                continue;
            };
            let logs = &mut self.peer_logs.eras;
            if newest != logs.get(&source).map_or(Era(0), |it| it.newest) {
                logs.entry(source).or_default().learn(newest, Sequence(head.size));
            }
        }
    }
}

fn settled_in(header: &Header, destination: LedgerId) -> Sequence {
    Sequence(header.settled.get(destination.index()).copied().unwrap_or(0))
}
