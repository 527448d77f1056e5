//! A filter for replicas' reports that a block accepted a certificate.
//!
//! It passes every report that f + 1 replicas make. It passes an unconfirmed report while its
//! replica has budget, which is refunded when others confirm the report. So a single honest replica
//! is heard, and a Byzantine one costs the monitor only a few signature checks a minute. It
//! verifies nothing.

use std::collections::{HashMap, VecDeque};

use tidewater_protocol::{Digest, Height};

use crate::replicas::Quorums;

/// How many unconfirmed reports of one replica are passed on.
const UNCONFIRMED_BUDGET: usize = 64;
/// The number of blocks after which all budgets are reset, since an honest replica's reports can
/// stay unconfirmed too.
const BUDGET_RESET_BLOCKS: u64 = 4096;
/// How many of each replica's reports are remembered.
const REPORTS_KEPT: usize = 2048;

/// The digest of a checkpoint's id, and the block that accepted its certificate.
type Report = (Digest, Height);

#[derive(Default)]
struct Reporter {
    /// The replica's reports, and whether each was charged to its budget.
    said: HashMap<Report, bool>,
    order: VecDeque<Report>,
    unconfirmed: usize,
}

pub struct ReportFilter {
    reporters: Vec<Reporter>,
    reset_at: Height,
}

impl ReportFilter {
    pub fn new(replicas: usize) -> Self {
        let reporters = (0..replicas).map(|_| Reporter::default()).collect();
        Self { reporters, reset_at: Height(0) }
    }

    /// Notes a height that the ledger is known to have reached.
    pub fn on_height(&mut self, height: Height) {
        if height.0.abs_diff(self.reset_at.0) >= BUDGET_RESET_BLOCKS {
            self.reset_at = height;
            self.reporters.iter_mut().for_each(|reporter| reporter.unconfirmed = 0);
        }
    }

    /// Records a report from `replica`, and returns whether to pass it on.
    pub fn should_forward(&mut self, replica: usize, report: Report) -> bool {
        if self.reporters[replica].said.contains_key(&report) {
            return false;
        }
        let earlier = self.reporters.iter().filter_map(|reporter| reporter.said.get(&report));
        let (others, is_known) = earlier.fold((0, false), |(n, any), told| (n + 1, any || *told));
        let quorums = Quorums::of(self.reporters.len());
        if quorums.newly_confirms(others + 1) {
            for reporter in
                self.reporters.iter_mut().filter(|it| it.said.get(&report) == Some(&true))
            {
                reporter.unconfirmed = reporter.unconfirmed.saturating_sub(1);
            }
        }
        let reporter = &mut self.reporters[replica];
        let is_charged =
            !is_known && !quorums.confirms(others + 1) && reporter.unconfirmed < UNCONFIRMED_BUDGET;
        reporter.unconfirmed += usize::from(is_charged);
        reporter.remember(report, is_charged);
        is_charged || !is_known && quorums.newly_confirms(others + 1)
    }
}

impl Reporter {
    fn remember(&mut self, report: Report, is_charged: bool) {
        if self.order.len() == REPORTS_KEPT
            && let Some(oldest) = self.order.pop_front()
        {
            self.said.remove(&oldest);
        }
        self.order.push_back(report);
        self.said.insert(report, is_charged);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(number: u64) -> Report {
        (Digest::of(&number.to_be_bytes()), Height(1))
    }

    #[test]
    fn false_reports_cannot_crowd_out_a_true_one() {
        let mut filter = ReportFilter::new(4);
        assert_eq!(
            (0..10_000).filter(|&n| filter.should_forward(0, report(n))).count(),
            UNCONFIRMED_BUDGET
        );
        let echo =
            (20_000..30_000).map(|n| [0, 1, 2].map(|by| filter.should_forward(by, report(n))));
        assert!(echo.into_iter().all(|heard| heard == [false, true, false]));
        assert!(filter.should_forward(3, report(40_000)));
    }

    #[test]
    fn a_replica_that_is_always_first_and_right_is_always_heard() {
        let mut filter = ReportFilter::new(4);
        let heard = (0..1000).map(|n| [0, 1, 2].map(|by| filter.should_forward(by, report(n))));
        assert!(heard.into_iter().all(|heard| heard == [true, false, false]));
    }
}
