//! Reads what a ledger has applied from one source, with a key that may not read whole blocks.
//!
//! An inclusion proof does not show that nothing was left out. So a block's events must cover every
//! number from the cursor in the previous signed header to the cursor in its own. Only an adoption or
//! a restore moves a cursor without events, and there f + 1 replicas must show the same excerpt.

use std::sync::Arc;

use futures::{Stream, StreamExt};
use tidewater_connector::LedgerError;
use tidewater_connector::replicas::{Replicas, Route};
use tidewater_ledger_state::{LaneExcerpt, LedgerEvent};
use tidewater_protocol::{Delivery, Era, Header, Height, LaneState, LedgerId};

use crate::blocks::{FinalBlock, read_block};

/// Checks that consecutive `blocks` lack no event of the lane from `source`. The first may lack its
/// first events, as if they had been pruned.
pub fn without_gaps(
    replicas: &Arc<Replicas>,
    source: LedgerId,
    blocks: impl Stream<Item = FinalBlock>,
) -> impl Stream<Item = Result<FinalBlock, LedgerError>> {
    let mut last = None;
    blocks.then(move |block| {
        let previous = last.replace(block.finality.header().clone());
        complete(replicas, source, previous, block)
    })
}

async fn complete(
    replicas: &Replicas,
    source: LedgerId,
    previous: Option<Header>,
    block: FinalBlock,
) -> Result<FinalBlock, LedgerError> {
    let header = block.finality.header();
    let adopted = |it: &Header| it.adopted.get(source.index()).copied().unwrap_or_default();
    let start = previous.as_ref().map(|it| it.cursor(source));
    let start = start.or((header.height == Height(1)).then_some(0));
    let has_adopted = previous.as_ref().is_some_and(|it| adopted(it) != adopted(header));
    // No cursor counts the pages and pay-outs of a closed lane, but each changes its log.
    let log = |it: &Header| it.log_opening(source).map(|it| it.row);
    let is_closed = header.lane_state(source) == LaneState::Closed;
    let may_lack_an_order = is_closed && previous.as_ref().is_none_or(|it| log(it) != log(header));
    if is_whole(&block) || !has_adopted && !may_lack_an_order && covers(&block, source, start) {
        return Ok(block);
    }
    let (agreed, _) = agreed_excerpt(replicas, header.height, source).await?;
    // An agent does not show the blocks that it has pruned. The caller sees that in the heights.
    let follows = previous.map_or(Height(1), |it| it.height.next()) == header.height;
    let may_jump = !follows || header.era > Era(0) || adopted(header) > Era(0);
    if agreed.finality.header() == header && (may_jump || covers(&agreed, source, start)) {
        return Ok(agreed);
    }
    let height = header.height;
    Err(LedgerError::Unavailable(format!("block {height} applied messages that it does not show")))
}

fn is_whole(block: &FinalBlock) -> bool {
    block.entries.len() as u64 == block.finality.header().entries.size
}

/// Whether the events from `source` cover every number from `start` to the header's cursor.
fn covers(block: &FinalBlock, source: LedgerId, start: Option<u64>) -> bool {
    let mut next = start;
    let is_contiguous = block.entries.iter().all(|event| match event {
        LedgerEvent::Applied(it) if it.source == source => {
            next.replace(it.sequences.end.0).is_none_or(|next| next == it.sequences.start.0)
        }
        _ => true,
    });
    is_contiguous && next.is_none_or(|next| next == block.finality.header().cursor(source))
}

/// Returns deliveries of the block at `height` that `suffice`, or else all that came from `source`.
pub async fn lane_deliveries(
    replicas: &Replicas,
    height: Height,
    source: LedgerId,
    suffice: impl Fn(&[Delivery]) -> bool,
) -> Result<Vec<Delivery>, LedgerError> {
    let read = |stub| read_block(replicas, stub, height, Some(source));
    let (_, deliveries) = replicas.ask(Route::Bulk, read).await?;
    match suffice(&deliveries) {
        true => Ok(deliveries),
        false => Ok(agreed_excerpt(replicas, height, source).await?.1),
    }
}

/// Returns the events and deliveries from `source` at `height`, as f + 1 replicas show them.
async fn agreed_excerpt(
    replicas: &Replicas,
    height: Height,
    source: LedgerId,
) -> Result<(FinalBlock, Vec<Delivery>), LedgerError> {
    let read = |stub| async move {
        let (mut block, mut deliveries) = read_block(replicas, stub, height, Some(source)).await?;
        block.entries.retain(|it| LaneExcerpt::takes(source, it));
        deliveries.retain(|it| it.lane().source == source);
        Ok((block, deliveries))
    };
    let agreed = |all: &[(FinalBlock, Vec<Delivery>)]| {
        // Each replica may hold other signatures of the same header.
        let all =
            all.iter().map(|(it, deliveries)| (it.finality.header(), &it.entries, deliveries));
        replicas.quorums.agreed(&Vec::from_iter(all))
    };
    let mut all = replicas.gather_at_least(|_, _| false, read, |it| agreed(it).is_some()).await?;
    let undecided =
        || LedgerError::Unavailable(format!("too few replicas agree on block {height}"));
    Ok(all.swap_remove(agreed(&all).ok_or_else(undecided)?))
}
