//! The order in which the sealers' couriers take on a lane.
//!
//! Sealer `(source + k) mod n` acts once the oldest waiting message is `3k` blocks old. So normally one
//! courier pays, and one that is dead, or that delivers too little, delays a lane by three blocks.

use std::collections::VecDeque;

use tidewater_protocol::LedgerId;

const BLOCKS_PER_TURN: u64 = 3;

pub(super) struct Turns {
    /// How old a message must be, in blocks.
    patience: u64,
    /// The lane's size at recent blocks. Only the first may be older than `patience`.
    sizes: VecDeque<(u64, u64)>,
}

impl Turns {
    pub fn new(source: LedgerId, sealer: Option<usize>, sealers: usize) -> Self {
        let rank = sealer.map_or(0, |index| (index + sealers - source.index() % sealers) % sealers);
        Self { patience: BLOCKS_PER_TURN * rank as u64, sizes: VecDeque::new() }
    }

    /// Notes that the source had sent `size` messages by `block`, and returns whether to act.
    pub fn is_due(&mut self, block: u64, size: u64, cursor: u64) -> bool {
        self.sizes.retain(|(at, _)| *at < block);
        self.sizes.push_back((block, size));
        let is_old = |(at, _): &(u64, u64)| at + self.patience <= block;
        while self.sizes.get(1).is_some_and(is_old) {
            self.sizes.pop_front();
        }
        self.sizes.front().is_some_and(|oldest| is_old(oldest) && oldest.1 > cursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first block in which a courier acts on a lane that gains ten messages in each.
    fn first_act(sealer: Option<usize>, cursor_at: impl Fn(u64) -> u64) -> Option<u64> {
        let mut turns = Turns::new(LedgerId(6), sealer, 4);
        (0..100).find(|&block| turns.is_due(block, 10 * (block + 1), cursor_at(block)))
    }

    #[test]
    fn each_sealer_steps_in_three_blocks_after_the_one_before() {
        assert_eq!([2, 3, 0, 1].map(|it| first_act(Some(it), |_| 0)), [0, 3, 6, 9].map(Some));
        assert_eq!(first_act(None, |_| 0), Some(0));
    }

    #[test]
    fn a_spare_courier_stays_out_while_the_first_keeps_up_but_not_while_it_only_nibbles() {
        assert_eq!(first_act(Some(3), |block| 10 * block), None);
        assert_eq!(first_act(Some(3), |block| block), Some(3));
    }
}
