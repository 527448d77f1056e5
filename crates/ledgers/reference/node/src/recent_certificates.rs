//! A bounded cache of the certificates in recent large blocks.
//!
//! Every relayer scans the blocks that it has not watched, above all when a ledger returns from an
//! outage. Each scan would otherwise read the backlog from the disk that is busy writing it.

use std::collections::VecDeque;

use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{Certificate, Encode, Height, Submission};
use tidewater_server::pool::limits::is_large;

/// The most bytes of encoded certificates. It holds those of about 200 blocks.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct RecentCertificates {
    /// Each block's height, its certificates and their size, oldest first.
    blocks: VecDeque<(Height, Vec<Certificate>, usize)>,
    bytes: usize,
}

/// The certificates of a block's submissions.
pub fn certificates_in(block: &Block) -> Vec<Certificate> {
    let submissions = block.items.iter().filter_map(Item::submission);
    submissions.filter_map(Submission::certificate).cloned().collect()
}

impl RecentCertificates {
    /// Takes the next committed block.
    pub fn record(&mut self, block: &Block) {
        if block.deliveries().any(is_large) {
            let certificates = certificates_in(block);
            let bytes = certificates.to_bytes().len();
            self.blocks.push_back((block.height, certificates, bytes));
            self.bytes += bytes;
        }
        while self.bytes > MAX_BYTES
            && let Some((.., bytes)) = self.blocks.pop_front()
        {
            self.bytes -= bytes;
        }
    }

    pub fn at(&self, height: Height) -> Option<Vec<Certificate>> {
        let index = self.blocks.binary_search_by_key(&height, |(height, ..)| *height).ok()?;
        Some(self.blocks[index].1.clone())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::LedgerId;
    use tidewater_protocol::testing::Testnet;

    use super::*;

    #[test]
    fn the_newest_large_blocks_are_kept_within_the_bound() {
        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        (0..4).for_each(|_| _ = source.send(LedgerId(0), &[0; 64 << 10]));
        let (checkpoint, mut recent) = (source.cut().checkpoint(), RecentCertificates::default());
        let [large, small] = [0..3, 3..4].map(|it| source.delivery(&checkpoint, LedgerId(0), it));
        let count = (MAX_BYTES / large.certificate.to_bytes().len()) as u64 + 1;
        for height in (1..=count + 1).map(Height) {
            let delivery = if height.0 <= count { &large } else { &small };
            let items = vec![Submission::Delivery(delivery.clone()).into()];
            recent.record(&Block { height, items, ..Block::default() });
        }
        let found = [1, count, count + 1].map(|it| recent.at(Height(it)));
        assert_eq!(found, [None, Some(vec![large.certificate]), None]);
    }
}
