//! What four validators remember of each ledger, and what they report to one that starts.
//!
//! The last one is faulty. It votes for everything, and reports that it has signed nothing.

use tidewater_connector::pb::Memory;
use tidewater_protocol::{Genesis, Header, Height, LedgerId};
use tidewater_server::restore_check::{Poll, Report};

use super::history::History;
use super::network::LEDGERS;
use crate::rng::SimRng;

const HONEST: usize = 3;
const QUORUM: usize = 3;

/// One honest validator's record of one ledger.
#[derive(Clone, Default)]
struct Log {
    signed: Option<Header>,
    /// Whether it has lost its log, and has not voted on this ledger since.
    is_lost: bool,
}

#[derive(Default)]
pub struct Validators([[Log; HONEST]; LEDGERS.len()]);

impl Validators {
    /// Shows the ledger's newest checkpoint to `all` validators, or to some. A quorum certifies it.
    pub fn vote(&mut self, rng: &SimRng, ledger: LedgerId, history: &History, all: bool) {
        let logs = &mut self.0[ledger.index()];
        let Some(block) = history.checkpoints().next() else {
            // A ledger that has done nothing has no checkpoint. Its newest header tells them so.
            return logs.iter_mut().for_each(|it| it.is_lost &= !all);
        };
        for log in logs.iter_mut().filter(|_| all || rng.percent(70)) {
            *log = Log { signed: Some(block.header.clone()), is_lost: false };
        }
        let votes = logs.iter().filter(|it| it.signed.as_ref() == Some(&block.header)).count();
        if votes + 1 >= QUORUM {
            history.certify(block);
        }
    }

    /// Gives some honest validators empty disks.
    pub fn lose_logs(&mut self, rng: &SimRng) {
        for validator in (0..HONEST).filter(|_| rng.percent(60)) {
            for logs in &mut self.0 {
                logs[validator] = Log { signed: None, is_lost: true };
            }
        }
    }

    /// Moves the honest validators. A copied log has its votes, and counts as lost.
    pub fn copy_logs(&mut self) {
        self.0.iter_mut().flatten().for_each(|it| it.is_lost = true);
    }

    /// Whether an honest validator has lost its log since it last voted on `ledger`.
    pub fn have_forgotten(&self, ledger: LedgerId) -> bool {
        self.0[ledger.index()].iter().any(|it| it.is_lost)
    }

    /// The reports of `all` validators or of some, and the newest height of which those hold a signed header.
    /// A vote alone proves nothing, since a faulty validator could report one too.
    pub fn poll(
        &self,
        (rng, genesis): (&SimRng, &Genesis),
        ledger: LedgerId,
        history: &History,
        all: bool,
    ) -> (Poll, Height) {
        let logs = Vec::from_iter(self.0[ledger.index()].iter().filter(|_| all || rng.percent(75)));
        let report = |log: &Log| Report {
            signed: log.signed.as_ref().map(|it| (&it.checkpoint()).into()),
            // The header is written lazily, so a validator that has restarted may have only its vote.
            finality: (log.signed.as_ref().filter(|_| rng.percent(60)))
                .map(|it| history.sign(it).verify(genesis).expect("the ledger has signed it")),
            retired: false,
            memory: if log.is_lost { Memory::Lost } else { Memory::Current },
        };
        let reports =
            Vec::from_iter(logs.iter().map(|it| report(it)).chain([report(&Log::default())]));
        let seen =
            reports.iter().filter_map(|it| Some(it.finality.as_ref()?.header().height)).max();
        (Poll { reports, quorum: QUORUM }, seen.unwrap_or(Height(0)))
    }
}
