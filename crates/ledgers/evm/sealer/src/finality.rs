//! Drives a chain to finality if that needs further blocks, and it makes blocks only for transactions.
//!
//! Such a chain is told from a slow one by its delay: it mines a transaction at once. So a chain with its own
//! pace costs a few empty transactions, after which the wait is longer than the time between its blocks.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_evm::{Account, Error, Node, Result, Transaction};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// The wait for a block, on top of twice the time that the last transaction took.
const QUIET: Duration = Duration::from_secs(2);
/// A chain that mines as quickly as this gets the next transaction at once, up to so many in a row.
const AT_ONCE: Duration = Duration::from_millis(500);
const MOST_IN_A_ROW: usize = 64;

/// The newest block with a post of the sealer, and how long its last transaction waited for a block.
#[derive(Clone, Copy)]
pub(crate) struct Posted {
    pub block: u64,
    pub took: Duration,
}

pub(crate) async fn drive(node: &Node, account: &Account, posted: &watch::Sender<Posted>) -> Infallible {
    let mut head = 0;
    loop {
        let patience = QUIET + 2 * posted.borrow().took;
        if let Ok(newest) = timeout(patience, node.block_after(head)).await {
            head = newest;
        } else if let Err(error) = cause_blocks(node, account, posted).await {
            tracing::debug!(%error, "cannot cause a block");
            sleep(QUIET).await;
        }
    }
}

async fn cause_blocks(node: &Node, account: &Account, posted: &watch::Sender<Posted>) -> Result<()> {
    for _ in 0..MOST_IN_A_ROW {
        let wanted = posted.borrow().block;
        match node.final_block().await {
            Ok(block) if block.number >= wanted => break,
            Ok(_) | Err(Error::Missing(_)) => {}
            Err(error) => return Err(error),
        }
        let began = Instant::now();
        account.execute(Transaction::empty(account.address())).await?;
        let took = began.elapsed();
        posted.send_modify(|it| it.took = took);
        if took > AT_ONCE {
            break;
        }
    }
    Ok(())
}
