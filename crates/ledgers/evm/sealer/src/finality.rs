//! Drives a chain to finality if that needs further blocks, and it makes blocks only for transactions.
//!
//! A chain's pace is the least time that has been seen between two of its blocks. A chain that keeps its own pace
//! is never silent for twice that, and so costs nothing. The first sample is from the deployment, whose
//! transactions followed each other at once.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewater_evm::{Account, Block, Error, Node, Result, Transaction};
use tokio::time::timeout;

/// The wait for a block, on top of twice the chain's pace.
const QUIET: Duration = Duration::from_secs(1);
/// A chain with this pace or a quicker one gets up to so many transactions in a row. Timestamps count seconds.
const AT_ONCE: Duration = Duration::from_secs(1);
const MOST_IN_A_ROW: usize = 64;

pub(crate) struct FinalityDriver<'a> {
    pub node: &'a Node,
    pub account: &'a Account,
    pub first_block: u64,
    /// The newest block with a post of the sealer.
    pub posted: &'a AtomicU64,
}

impl FinalityDriver<'_> {
    pub async fn run(self) -> Infallible {
        let (mut head, mut pace) = (0, None);
        loop {
            let patience = QUIET + 2 * pace.unwrap_or(Duration::ZERO);
            match timeout(patience, self.node.block_after(head)).await {
                Ok(newest) => head = newest,
                Err(_) => {
                    if let Err(error) = self.on_silence(&mut pace).await {
                        tracing::debug!(%error, "cannot cause a block");
                    }
                }
            }
        }
    }

    async fn on_silence(&self, known_pace: &mut Option<Duration>) -> Result<()> {
        let Some(pace) = known_pace else {
            *known_pace = Some(self.time_before(self.node.block(self.first_block).await?).await?);
            return Ok(());
        };
        for _ in 0..MOST_IN_A_ROW {
            match self.node.final_block().await {
                Ok(block) if block.number >= self.posted.load(Ordering::Relaxed) => break,
                Ok(_) | Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
            self.account.execute(Transaction::empty(self.account.address())).await?;
            *pace = (*pace).min(self.time_before(self.node.latest_block().await?).await?);
            if *pace > AT_ONCE {
                break;
            }
        }
        Ok(())
    }

    /// The time between `block` and its parent.
    async fn time_before(&self, block: Block) -> Result<Duration> {
        let parent = self.node.block(block.number.saturating_sub(1)).await?;
        Ok(Duration::from_secs(block.timestamp.saturating_sub(parent.timestamp)))
    }
}
