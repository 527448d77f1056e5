//! How many messages a delivery holds, and its gas limit.
//!
//! The gateway stops before a message for which too little gas is left, so a wrong guess costs only
//! calldata or a block. The node's estimate is of no use: it finds the gas for the first message alone.

use tidewater_evm::ChainFile;
use tidewater_evm::calls::{CERTIFICATE_GAS, ENVELOPE_BYTES, GAS_PER_BYTE};
use tidewater_host::Body;

/// The percentage of a block that deliveries may take. The rest is for sealers and other users.
const BLOCK_PERCENT: u64 = 80;
/// What a transfer to a holder costs besides its bytes, and each byte.
const LIKELY_GAS: (u64, u64) = (20_000, 36);
/// The least that a byte of calldata costs, whatever the transaction does (EIP-7623).
const FLOOR_GAS_PER_BYTE: u64 = 40;
/// As [`LIKELY_GAS`], with room for a new holder or a refusal.
const AMPLE_GAS: (u64, u64) = (70_000, GAS_PER_BYTE);

/// What one lane may put in the next block.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// The lane's equal share of the block's gas.
    share: u64,
    /// The most gas for one transaction, which a single large message may need.
    most_gas: u64,
    /// The most bytes of messages.
    bytes: usize,
}

impl Allowance {
    pub fn new(chain: &ChainFile, block_gas: u64, waiting_lanes: usize) -> Self {
        let all = block_gas / 100 * BLOCK_PERCENT;
        let most_gas = all.min(chain.max_transaction_gas);
        // With more lanes than that, they take turns in the node's pool.
        let share = (all / waiting_lanes.max(1) as u64).max(2 * CERTIFICATE_GAS).min(most_gas);
        Self { share, most_gas, bytes: chain.max_transaction_bytes.saturating_sub(ENVELOPE_BYTES) }
    }

    /// How many of `bodies` to deliver, which is at least one, and the gas limit for that.
    pub fn fit<'a>(self, bodies: impl Iterator<Item = &'a [u8]>) -> (u64, u64) {
        let (mut count, mut bytes, mut likely, mut ample) =
            (0, 0, CERTIFICATE_GAS, CERTIFICATE_GAS);
        let mut limit = self.share;
        for body in bodies {
            let fuel = Body::parse(body).map_or(0, |it| u64::from(it.content.fuel()));
            let gas = |(fixed, per_byte): (u64, u64)| fixed + per_byte * body.len() as u64 + fuel;
            let size = size_of::<u32>() + body.len();
            let least = gas(LIKELY_GAS).max(FLOOR_GAS_PER_BYTE * size as u64);
            (bytes, likely) = (bytes + size, likely + least);
            if count > 0 && (likely > self.share || bytes > self.bytes) {
                break;
            }
            // A call gets only 63/64 of what is left (EIP-150).
            (count, ample) = (count + 1, ample + gas(AMPLE_GAS) + fuel / 32);
            if count == 1 {
                limit = limit.max(ample).min(self.most_gas);
            }
        }
        (count, ample.min(limit))
    }
}

/// What a lane has learnt from the chain's refusals. Their causes do not matter: whether a node limits bytes,
/// gas or the fee, or the account is short, a smaller delivery is the one that may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Caution {
    /// A delivery has at most so many messages.
    AtMost(usize),
    /// It has one, and the gas that the node estimates.
    Estimated,
}

impl Caution {
    pub const NONE: Self = Self::AtMost(usize::MAX);

    pub fn most_messages(self) -> usize {
        if let Self::AtMost(count) = self { count } else { 1 }
    }

    pub fn after_success(self) -> Self {
        Self::AtMost(self.most_messages().saturating_mul(2))
    }

    /// An estimate may be wrong too, so one message is tried with and without it in turn.
    pub fn after_refusal_of(self, count: u64) -> Self {
        match (self, count) {
            (Self::AtMost(_), 1) => Self::Estimated,
            _ => Self::AtMost((count as usize / 2).max(1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use tidewater_host::Content;
    use tidewater_protocol::Encode;

    use super::*;

    fn fit(lanes: usize, content: Content, count: usize) -> (u64, u64) {
        let body = Body { from: &[1; 20], to: &[2; 20], expires_ms: None, content }.to_bytes();
        let allowance = Allowance::new(&ChainFile::new(String::new(), 1), 30_000_000, lanes);
        allowance.fit(repeat_n(&body[..], count))
    }

    #[test]
    fn waiting_lanes_share_a_block_equally_and_a_short_batch_asks_for_less() {
        let notice = Content::Notice { text: &[] };
        assert_eq!(fit(3, notice, 10_000).1, 8_000_000);
        assert_eq!(fit(1, notice, 10_000).1, 1 << 24);
        let (count, gas) = fit(3, notice, 2);
        assert!(count == 2 && gas < 1_200_000);
    }

    #[test]
    fn a_batch_has_the_gas_that_its_calldata_demands() {
        let mut chain = ChainFile::new(String::new(), 1);
        chain.max_transaction_bytes = 512 << 10;
        let body = [1; 32 << 10];
        for lanes in 1..8 {
            let (count, gas) =
                Allowance::new(&chain, 30_000_000, lanes).fit(repeat_n(&body[..], 99));
            assert!(gas >= 21_000 + 40 * (count * (32 << 10) + ENVELOPE_BYTES as u64));
        }
    }

    #[test]
    fn every_refusal_changes_the_next_delivery_and_successes_undo_that() {
        let mut caution = Caution::NONE.after_refusal_of(230);
        assert_eq!(caution.after_success(), Caution::AtMost(230));
        for _ in 0..10 {
            let next = caution.after_refusal_of(caution.most_messages() as u64);
            assert_ne!(std::mem::replace(&mut caution, next), next);
        }
        assert_eq!(caution.most_messages(), 1);
    }

    #[test]
    fn a_batch_fits_the_nodes_pool_and_its_first_message_always_has_enough_gas() {
        assert_eq!(fit(1, Content::Notice { text: &[0; 32 << 10] }, 100).0, 3);
        let (count, gas) =
            fit(100, Content::Call { fuel: 1_000_000, hops: 0, input: &[0; 32 << 10] }, 9);
        assert!(count == 1 && gas > 5_000_000);
    }
}
