//! Which of the replicas' reports that "this block accepted that certificate" are passed on.
//!
//! Promises every report that f + 1 replicas make, and a lone one while its replica has credit,
//! which it gets back when others bear it out. So one honest replica is heard, and a liar costs the
//! watch a few signature checks a minute. Verifies nothing.

use std::collections::{HashMap, VecDeque};

use tidewater_protocol::{Digest, Height, faults};

/// How many reports of one replica may be passed on that nobody bears out.
const CREDIT: usize = 64;
/// After so many blocks, debts are forgiven: an honest replica's first reports can be lone too.
const AMNESTY: u64 = 4096;
/// How many of each replica's reports are remembered.
const REMEMBERED: usize = 2048;

/// A certificate's digest, and the block that accepted it.
type Report = (Digest, Height);

#[derive(Default)]
struct Reporter {
    /// Its reports, and whether each was passed on at its own word.
    said: HashMap<Report, bool>,
    order: VecDeque<Report>,
    debt: usize,
}

pub struct Hearsay {
    reporters: Vec<Reporter>,
    forgiven_at: Height,
}

impl Hearsay {
    pub fn new(replicas: usize) -> Self {
        let reporters = (0..replicas).map(|_| Reporter::default()).collect();
        Self { reporters, forgiven_at: Height(0) }
    }

    /// The ledger is known to have come this far.
    pub fn on_height(&mut self, height: Height) {
        if height.0.abs_diff(self.forgiven_at.0) >= AMNESTY {
            self.forgiven_at = height;
            self.reporters.iter_mut().for_each(|reporter| reporter.debt = 0);
        }
    }

    /// Whether to pass on what `replica` has just said.
    pub fn is_news(&mut self, replica: usize, report: Report) -> bool {
        if self.reporters[replica].said.contains_key(&report) {
            return false;
        }
        let earlier = self.reporters.iter().filter_map(|reporter| reporter.said.get(&report));
        let (others, is_known) = earlier.fold((0, false), |(n, any), told| (n + 1, any || *told));
        let faults = faults(self.reporters.len());
        if others == faults {
            for reporter in
                self.reporters.iter_mut().filter(|it| it.said.get(&report) == Some(&true))
            {
                reporter.debt = reporter.debt.saturating_sub(1);
            }
        }
        let reporter = &mut self.reporters[replica];
        let on_credit = !is_known && others < faults && reporter.debt < CREDIT;
        reporter.debt += usize::from(on_credit);
        reporter.remember(report, on_credit);
        on_credit || !is_known && others == faults
    }
}

impl Reporter {
    fn remember(&mut self, report: Report, on_credit: bool) {
        if self.order.len() == REMEMBERED
            && let Some(oldest) = self.order.pop_front()
        {
            self.said.remove(&oldest);
        }
        self.order.push_back(report);
        self.said.insert(report, on_credit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(number: u64) -> Report {
        (Digest::of(&number.to_be_bytes()), Height(1))
    }

    #[test]
    fn a_liars_false_certificates_cannot_crowd_out_a_true_report() {
        let mut hearsay = Hearsay::new(4);
        assert_eq!((0..10_000).filter(|&n| hearsay.is_news(0, report(n))).count(), CREDIT);
        let echo = (20_000..30_000).map(|n| [0, 1, 2].map(|by| hearsay.is_news(by, report(n))));
        assert!(echo.into_iter().all(|heard| heard == [false, true, false]));
        assert!(hearsay.is_news(3, report(40_000)));
    }

    #[test]
    fn a_replica_that_is_always_first_and_right_is_always_heard() {
        let mut hearsay = Hearsay::new(4);
        let heard = (0..1000).map(|n| [0, 1, 2].map(|by| hearsay.is_news(by, report(n))));
        assert!(heard.into_iter().all(|heard| heard == [true, false, false]));
    }
}
