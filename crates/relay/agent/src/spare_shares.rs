//! Gives the busy lanes further shares of the bytes that a step takes.
//!
//! Among many ledgers an equal share is small, and most lanes leave theirs unused. So a step has as many
//! spare shares as lanes, which the busy ones divide equally (journal/decisions/spare-shares.md).

use std::collections::HashMap;

use tidewater_connector::api::Outgoing;

use crate::sends::Takes;

/// The most bytes in all the shares of one lane.
const BUSY_LANE_BYTES: usize = 2 << 20;

/// The destinations that used half a share or more in the last step that took sends.
#[derive(Default)]
pub struct BusyLanes(Vec<String>);

impl BusyLanes {
    /// Notes the `sends` that a step got for its `takes`.
    pub fn on_step(&mut self, takes: &Takes, sends: &[Outgoing]) {
        if takes.destinations.is_empty() {
            return;
        }
        let mut used = HashMap::<&str, usize>::new();
        for send in sends {
            *used.entry(&send.destination).or_default() += send.data.len();
        }
        used.retain(|_, bytes| 2 * *bytes >= takes.max_bytes as usize);
        self.0 = used.into_keys().map(str::to_owned).collect();
    }

    /// Adds the spare shares to `takes`.
    pub fn add_shares(&self, mut takes: Takes) -> Takes {
        let mut busy = takes.destinations.clone();
        busy.retain(|it| self.0.contains(it));
        let shares = (1 + takes.destinations.len() / busy.len().max(1))
            .min(BUSY_LANE_BYTES / takes.max_bytes as usize);
        (1..shares).for_each(|_| takes.destinations.extend_from_slice(&busy));
        takes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sends::SendQueues;

    const SHARE: u32 = 256 << 10;

    fn equal_shares() -> Takes {
        let destinations = (0..16).map(|it| it.to_string()).collect();
        Takes { destinations, max_sends: 4096, max_bytes: SHARE }
    }

    /// So many sends of 1 KiB to each of the first `lanes` destinations.
    fn sends(lanes: u64, count: u64) -> Vec<Outgoing> {
        let send = |id: u64| Outgoing {
            id,
            destination: (id % lanes).to_string(),
            data: vec![0; 1024].into(),
            ..Outgoing::default()
        };
        (0..lanes * count).map(send).collect()
    }

    fn takes_after(sends: &[Outgoing]) -> Takes {
        let mut busy = BusyLanes::default();
        busy.on_step(&equal_shares(), sends);
        busy.on_step(&Takes::default(), &[]);
        busy.add_shares(equal_shares())
    }

    fn shares(takes: &Takes) -> Vec<u32> {
        takes.to_request().iter().map(|it| it.max_bytes / SHARE).collect()
    }

    #[test]
    fn busy_lanes_divide_the_spare_shares_and_every_other_keeps_its_own() {
        for (lanes, count, each) in [(1, 127, 1), (1, 128, 8), (4, 256, 5), (16, 256, 2)] {
            let mut expected = vec![1; 16];
            expected[..lanes].fill(each);
            assert_eq!(shares(&takes_after(&sends(lanes as u64, count))), expected);
        }
    }

    #[test]
    fn spare_shares_add_no_sends_to_the_count_that_the_connectors_speed_allows() {
        let request = takes_after(&sends(1, 256)).to_request();
        assert!(request.iter().all(|it| it.max_sends == equal_shares().max_sends));
    }

    #[test]
    fn a_connector_may_fill_a_lanes_shares_and_no_more() {
        let (takes, queues) = (takes_after(&sends(1, 256)), SendQueues::default());
        assert_eq!(queues.check(&takes, &sends(1, 8 * 256)), Ok(()));
        assert!(queues.check(&takes, &sends(1, 8 * 256 + 1)).is_err());
        assert!(queues.check(&takes, &sends(2, 257)).is_err());
    }
}
