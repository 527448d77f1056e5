//! The task that gives a ledger the pages of each lane that its governors have closed (protocol.md,
//! rule 8.6).
//!
//! The state holds only a lane's Merkle frontier. So each replica reads the messages from its own store,
//! and a later block carries them, as a submission.

use tidewater_protocol::{
    LedgerId, LedgerKind, MAX_EVM_PAGE_MESSAGES, MAX_PAGE_MESSAGES, Sequence, Submission,
};

use crate::ledger::FinalChain;
use crate::runtime::Runtime;

/// The most bytes of a page's messages, unless it has only one. It delays no block noticeably.
const PAGE_BYTES: usize = 512 << 10;
/// On an EVM ledger, the page and its calls share one transaction.
const EVM_PAGE_BYTES: usize = 64 << 10;

/// Submits the next page of each closed lane that awaits one, after each block.
pub async fn submit_close_pages(ledger: impl FinalChain) {
    let mut tip = ledger.tip();
    tip.mark_changed();
    while tip.changed().await.is_ok() {
        for (peer, first) in ledger.with_recent_relay_state(|it| Vec::from_iter(it.awaited_pages()))
        {
            let handle = ledger.clone();
            ledger.runtime().run_blocking(move || submit_page(&handle, peer, first)).await;
        }
    }
}

/// Submits the page from message `first` on, if this replica has it and the lane has room for claims.
fn submit_page(ledger: &impl FinalChain, peer: LedgerId, first: Sequence) -> Option<()> {
    let (size, room) = ledger.with_host(|host| {
        Some((host.header().lane_head(peer).size, host.limits().inbound(peer)?.claims().room()))
    })?;
    let (messages, bytes) = match ledger.genesis().ledger(ledger.id()).ok()?.kind {
        LedgerKind::Evm => (MAX_EVM_PAGE_MESSAGES, EVM_PAGE_BYTES),
        _ => (MAX_PAGE_MESSAGES, PAGE_BYTES),
    };
    let end = Sequence(size.min(first.0 + room.min(messages) as u64));
    (first < end).then_some(())?;
    let page = ledger.read_messages(peer, first..end, size, bytes).ok()?;
    ledger.with_host(|host| host.check_close_page(&page)).ok()?.then_some(())?;
    ledger.with_pool(|pool| pool.insert(Submission::ClosePage(page)));
    ledger.on_pool_grew();
    Some(())
}
