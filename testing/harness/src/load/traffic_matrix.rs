//! Who sends to whom in one phase: Zipf laws over the accounts and over the lanes in use.

use rand::Rng;
use rand_distr::Zipf;

use super::{Options, Share};
use crate::{
    scenario::{Scenario, Traffic},
    seed::Stream,
};

/// A phase's distributions. Low account numbers are the busy ones.
pub(super) struct TrafficMatrix {
    sources: Weighted,
    /// By source.
    destinations: Vec<Weighted>,
    senders: ZipfRanks,
    recipients: ZipfRanks,
    share: Share,
}

impl TrafficMatrix {
    /// One for each phase. The same lanes are busy in every phase and in every share.
    pub(super) fn by_phase(scenario: &Scenario, options: &Options) -> Vec<Self> {
        let ledgers = scenario.ledgers();
        let accounts = scenario.accounts_per_ledger();
        let matrix = |traffic: &Traffic| {
            let mut destinations = vec![Weighted::default(); ledgers.into()];
            for ((source, destination), weight) in scenario.lane_weights(traffic, options.seed) {
                destinations[usize::from(source)].add(destination, weight);
            }
            let mut sources = Weighted::default();
            for (source, lanes) in (0..).zip(&destinations).filter(|(_, it)| it.total() > 0.0) {
                sources.add(source, lanes.total());
            }
            let senders =
                ZipfRanks::new(options.share.accounts_among(accounts), traffic.account_skew);
            let recipients = ZipfRanks::new(accounts, traffic.account_skew);
            Self { sources, destinations, senders, recipients, share: options.share }
        };
        scenario.phases.iter().map(|phase| matrix(&phase.traffic)).collect()
    }

    /// The parts of the traffic that the busiest source and the busiest lane have.
    pub(super) fn busiest(&self) -> (f64, f64) {
        let all = self.sources.total().max(f64::MIN_POSITIVE);
        let lane = self.destinations.iter().map(Weighted::heaviest).fold(0.0, f64::max);
        (self.sources.heaviest() / all, lane / all)
    }

    pub(super) fn source(&self, draws: &mut Stream) -> u16 {
        self.sources.draw(draws)
    }

    pub(super) fn destination(&self, source: u16, draws: &mut Stream) -> u16 {
        self.destinations[usize::from(source)].draw(draws)
    }

    pub(super) fn sender(&self, draws: &mut Stream) -> u64 {
        self.senders.draw(draws) * u64::from(self.share.of) + u64::from(self.share.index)
    }

    pub(super) fn recipient(&self, draws: &mut Stream) -> u64 {
        self.recipients.draw(draws)
    }
}

/// Ledgers, each with the sum of the weights up to its own.
#[derive(Clone, Default)]
struct Weighted(Vec<(u16, f64)>);

impl Weighted {
    fn total(&self) -> f64 {
        self.0.last().map_or(0.0, |&(_, sum)| sum)
    }

    fn heaviest(&self) -> f64 {
        let sums = || self.0.iter().map(|&(_, sum)| sum);
        sums()
            .zip([0.0].into_iter().chain(sums()))
            .map(|(sum, before)| sum - before)
            .fold(0.0, f64::max)
    }

    fn add(&mut self, ledger: u16, weight: f64) {
        self.0.push((ledger, self.total() + weight));
    }

    fn draw(&self, draws: &mut Stream) -> u16 {
        let point = draws.random::<f64>() * self.total();
        self.0[self.0.partition_point(|&(_, sum)| sum < point)].0
    }
}

/// Numbers below a count, the first the likeliest.
struct ZipfRanks {
    count: u64,
    law: Zipf<f64>,
}

impl ZipfRanks {
    fn new(count: u64, skew: f64) -> Self {
        let law = Zipf::new(count as f64, skew).expect("there are accounts, and skews are checked");
        Self { count, law }
    }

    fn draw(&self, draws: &mut Stream) -> u64 {
        (draws.sample(self.law) as u64).clamp(1, self.count) - 1
    }
}
