//! Divides what a step takes among the lanes (journal/decisions/spare-shares.md).
//!
//! Among many ledgers an equal share is small, and most lanes leave theirs unused. So the busy lanes divide
//! the shares of the others, which keep one each in case they wake. A step asks only as many lanes as
//! fit in a message to the connector if each has a send of the greatest size, and the lanes take turns.

use std::collections::HashMap;

use tidewater_connector::api::MAX_MESSAGE_BYTES;

use crate::sends::{MAX_DATA, Takes, Used};

/// The most bytes of sends in one request to the connector. The rest is for deliveries and spare shares.
const ROOM: usize = MAX_MESSAGE_BYTES / 4 * 3;
/// No lane gets a spare share while the sends that wait in the agent have this many bytes.
const MAX_HELD: usize = 16 << 20;

#[derive(Clone, Copy, Default)]
struct Lane {
    /// The number of the last round that asked it.
    round: u64,
    /// Whether it had any send then, or has been reported to have one since.
    is_active: bool,
    /// Whether it used half a share or more then.
    is_busy: bool,
}

/// What each destination had when it was last asked. A round is a step that asks for sends.
#[derive(Default)]
pub struct BusyLanes {
    lanes: HashMap<String, Lane>,
    rounds: u64,
}

impl BusyLanes {
    /// Notes the destinations for which the connector has reported a waiting send.
    pub fn on_poll(&mut self, names: &[String]) {
        for name in names {
            self.lanes.entry(name.clone()).and_modify(|it| it.is_active = true);
        }
    }

    /// Notes what a step got for its `takes` to other ledgers.
    pub fn on_step<'a>(&mut self, takes: &Takes, usage: impl IntoIterator<Item = &'a Used>) {
        self.rounds += u64::from(!takes.destinations.is_empty());
        for used in usage {
            let is_busy = 2 * used.sends >= takes.max_sends as usize
                || 2 * used.bytes >= takes.max_bytes as usize;
            let lane = Lane { round: self.rounds, is_active: used.sends > 0, is_busy };
            self.lanes.insert(used.asked.destination.clone(), lane);
        }
    }

    /// Turns one share for each open lane into a step's takes. A lane gets at most `max_shares`, and
    /// `held_bytes` of taken sends still wait in the agent.
    pub fn divide(&self, mut takes: Takes, max_shares: usize, held_bytes: usize) -> Takes {
        let lane = |name: &String| self.lanes.get(name).copied().unwrap_or_default();
        let shares = takes.destinations.len();
        // A lane's last send may pass its share. The next request has it in the result, and in a page or the snapshot.
        let most = ROOM.saturating_sub(held_bytes) / (2 * (takes.max_bytes as usize + MAX_DATA));
        if shares > most {
            let turn = |it: Lane| (it.round, !it.is_busy, !it.is_active);
            takes.destinations.sort_by_key(|name| turn(lane(name)));
            takes.destinations.truncate(most);
        }
        let mut busy = takes.destinations.clone();
        busy.retain(|name| lane(name).is_busy && held_bytes < MAX_HELD);
        for _ in 1..(shares / busy.len().max(1)).min(max_shares) {
            takes.destinations.extend_from_slice(&busy);
        }
        takes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_connector::api::Outgoing;

    use super::*;
    use crate::sends::SendQueues;

    const SHARE: u32 = 32 << 10;

    fn equal_shares(lanes: usize) -> Takes {
        let destinations = (0..lanes).map(|it| it.to_string()).collect();
        Takes { destinations, max_sends: 64, max_bytes: SHARE }
    }

    /// So many sends of `bytes` to each of the first `lanes` destinations.
    fn sends(lanes: u64, count: u64, bytes: usize) -> Vec<Outgoing> {
        let send = |id: u64| Outgoing {
            id,
            destination: (id % lanes).to_string(),
            data: vec![0; bytes].into(),
            ..Outgoing::default()
        };
        (0..lanes * count).map(send).collect()
    }

    fn takes_after(sends: &[Outgoing], held_bytes: usize) -> Takes {
        let mut busy = BusyLanes::default();
        busy.on_step(&equal_shares(64), &equal_shares(64).usage(sends));
        busy.on_step(&Takes::default(), []);
        busy.divide(equal_shares(64), 32, held_bytes)
    }

    #[test]
    fn busy_lanes_divide_the_shares_of_the_others_which_keep_one_each() {
        for (lanes, count, bytes, each) in
            [(1, 15, 1024, 1), (1, 16, 1024, 32), (1, 32, 0, 32), (4, 32, 0, 16), (64, 64, 0, 1)]
        {
            let mut expected = vec![(64, SHARE); 64];
            expected[..lanes].fill((64 * each, SHARE * each));
            let request = takes_after(&sends(lanes as u64, count, bytes), 0).to_request();
            assert_eq!(
                Vec::from_iter(request.iter().map(|it| (it.max_sends, it.max_bytes))),
                expected
            );
        }
    }

    #[test]
    fn a_connector_may_fill_a_lanes_shares_and_no_more() {
        let (takes, queues) = (takes_after(&sends(1, 64, 0), 0), SendQueues::default());
        for (count, bytes) in [(32 * 32, 1024), (32 * 64, 0)] {
            assert_eq!(queues.check(&takes, &sends(1, count, bytes)), Ok(()));
            assert!(queues.check(&takes, &sends(1, count + 1, bytes)).is_err());
        }
        assert!(queues.check(&takes, &sends(2, 65, 0)).is_err());
    }

    #[test]
    fn the_largest_sends_on_every_lane_fit_in_a_request_and_no_lane_starves() {
        for (lanes, is_blocked) in [(127, false), (127, true), (1023, false)] {
            let (mut busy, mut held, mut asked) = (BusyLanes::default(), 0, BTreeSet::new());
            let largest = sends(1, 1, MAX_DATA).remove(0);
            for _ in 0..lanes / 90 + 3 {
                let mut open = Takes { max_bytes: (4 << 20) / lanes as u32, ..equal_shares(lanes) };
                open.destinations.retain(|it| !(is_blocked && asked.contains(it)));
                let takes = busy.divide(open, 32, held);
                let request = takes.to_request();
                let taken: usize = request.iter().map(|it| it.max_bytes as usize + MAX_DATA).sum();
                assert!(2 * taken + held < MAX_MESSAGE_BYTES - (32 << 20));
                held += if is_blocked { taken } else { 0 };
                let send = |destination| Outgoing { destination, ..largest.clone() };
                busy.on_step(
                    &takes,
                    &takes.usage(&Vec::from_iter(takes.destinations.clone().into_iter().map(send))),
                );
                asked.extend(takes.destinations);
            }
            assert_eq!(asked.len(), lanes);
        }
    }

    #[test]
    fn one_busy_lane_among_128_ledgers_has_its_shares_in_every_round() {
        let mut busy = BusyLanes::default();
        let last = Vec::from_iter(
            sends(1, 64, 0).into_iter().map(|it| Outgoing { destination: "126".into(), ..it }),
        );
        for round in 0..10 {
            let takes = busy.divide(equal_shares(127), 32, 0);
            assert!(round < 2 || takes.most_sends() == 2048);
            busy.on_step(&takes, &takes.usage(&last));
        }
    }

    #[test]
    fn no_share_is_spare_while_much_waits_in_the_agent() {
        assert_eq!(takes_after(&sends(1, 64, 0), MAX_HELD).most_sends(), 64);
    }
}
