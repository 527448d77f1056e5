//! A bounded send queue for a link that may be down or slow. Pushing never blocks: a full queue
//! drops its oldest items.

use std::{collections::VecDeque, sync::Arc};

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// What an item is charged besides its own size, so that empty ones are bounded too.
const OVERHEAD: usize = 64;

/// A lossy queue that outlives the connections which drain it.
pub struct SendQueue<T> {
    budget: usize,
    shared: Arc<Shared<T>>,
}

struct Shared<T> {
    state: Mutex<State<T>>,
    changed: Notify,
}

struct State<T> {
    items: VecDeque<(T, usize)>,
    bytes: usize,
    /// The number of the call of `drain` whose stream may take items.
    reader: u64,
}

impl<T> State<T> {
    fn pop(&mut self) -> Option<T> {
        let (item, size) = self.items.pop_front()?;
        self.bytes -= size;
        Some(item)
    }
}

impl<T: Send + 'static> SendQueue<T> {
    /// A queue that holds `budget` bytes, or one item of any size.
    pub fn new(budget: usize) -> Arc<Self> {
        let state = Mutex::new(State { items: VecDeque::new(), bytes: 0, reader: 0 });
        Arc::new(Self { budget, shared: Arc::new(Shared { state, changed: Notify::new() }) })
    }

    /// Queues an item of `size` bytes.
    pub fn push(&self, item: T, size: usize) {
        self.push_quietly(item, size);
        self.shared.changed.notify_waiters();
    }

    /// Queues an item without waking the reader, so it may wait for the next [`push`](Self::push).
    pub fn push_quietly(&self, item: T, size: usize) {
        let size = size + OVERHEAD;
        let mut state = self.shared.state.lock();
        while state.bytes + size > self.budget && state.pop().is_some() {}
        state.items.push_back((item, size));
        state.bytes += size;
    }

    /// Drops all queued items.
    pub fn clear(&self) {
        let mut state = self.shared.state.lock();
        while state.pop().is_some() {}
    }

    /// Drops the queued items that fail `keep`.
    pub fn retain(&self, keep: impl Fn(&T) -> bool) {
        let mut state = self.shared.state.lock();
        state.items.retain(|(item, _)| keep(item));
        state.bytes = state.items.iter().map(|(_, size)| size).sum();
    }

    /// Returns the stream of items. This ends the stream of the previous call, so that a dead
    /// connection takes nothing from its successor.
    pub fn drain(&self) -> impl Stream<Item = T> + Send + Unpin + use<T> {
        let reader = self.shared.dismiss_reader();
        futures::stream::unfold(self.shared.clone(), move |queue| async move {
            queue.next(reader).await.map(|item| (item, queue))
        })
        .fuse()
        .boxed()
    }
}

/// Ends the stream. Its connection owns it, and would otherwise keep the call open.
impl<T> Drop for SendQueue<T> {
    fn drop(&mut self) {
        self.shared.dismiss_reader();
    }
}

impl<T> Shared<T> {
    /// Ends the current stream, and returns the number of the next.
    fn dismiss_reader(&self) -> u64 {
        let mut state = self.state.lock();
        state.reader += 1;
        self.changed.notify_waiters();
        state.reader
    }

    async fn next(&self, reader: u64) -> Option<T> {
        loop {
            let changed = self.changed.notified();
            {
                let mut state = self.state.lock();
                if state.reader != reader {
                    return None;
                }
                if let Some(item) = state.pop() {
                    return Some(item);
                }
            }
            changed.await;
        }
    }
}
