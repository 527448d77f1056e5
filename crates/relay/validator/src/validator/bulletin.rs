//! Where a validator posts its votes, for any number of readers.
//!
//! Promises a reader who is new or fell behind the newest item of each source and the recent handovers,
//! and then every later item. Posting never waits for a reader, and no reader has a queue.
//! A connection gets one stream, and only the longest-standing streams are served without a pause.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{Stream, stream};
use parking_lot::Mutex;
use tidewater_protocol::{Checkpoint, Encode, Era, Height, LedgerId, Vote};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::follower::FRAME_ITEMS;
use crate::timing::TIMERS;

const RECENT: usize = 512;
const HANDOVERS_OF_EACH: usize = 2;
const LIVE_READERS: usize = 32;

pub(super) struct Bulletin {
    board: watch::Sender<Board>,
    live: Arc<Semaphore>,
    connections: Arc<Mutex<BTreeSet<u64>>>,
}

/// A vote that has left the validator.
pub(super) struct Posted {
    pub vote: Vote,
    pub encoded: Bytes,
    /// The BLS vote on the same checkpoint, encoded, once somebody has asked for it.
    pub bls: OnceLock<Bytes>,
}

#[derive(Default)]
struct Board {
    posted: u64,
    recent: VecDeque<((LedgerId, Era, Height), Arc<Posted>)>,
    /// The era of each source to which the next two belong.
    eras: BTreeMap<LedgerId, Era>,
    newest: BTreeMap<LedgerId, (Height, Arc<Posted>)>,
    handovers: BTreeMap<LedgerId, BTreeMap<Height, Arc<Posted>>>,
}

impl Board {
    fn era(&self, source: LedgerId) -> Era {
        self.eras.get(&source).copied().unwrap_or_default()
    }

    fn since(&self, read: Option<u64>, sources: &BTreeSet<LedgerId>) -> Vec<Bytes> {
        let unread = read.map(|read| (self.posted - read) as usize);
        match unread.filter(|&unread| unread <= FRAME_ITEMS) {
            Some(unread) => {
                let unread = self.recent.range(self.recent.len() - unread..);
                let chosen = unread.filter(|((source, ..), _)| sources.contains(source));
                chosen.map(|(_, it)| it.encoded.clone()).collect()
            }
            None => {
                let handovers = sources.iter().filter_map(|source| self.handovers.get(source));
                let newest = sources.iter().filter_map(|source| Some(&self.newest.get(source)?.1));
                handovers
                    .flat_map(BTreeMap::values)
                    .chain(newest)
                    .map(|it| it.encoded.clone())
                    .collect()
            }
        }
    }
}

impl Bulletin {
    pub fn new() -> Self {
        let live = Arc::new(Semaphore::new(LIVE_READERS));
        Self { board: watch::Sender::default(), live, connections: Arc::default() }
    }

    /// Posts votes so that they travel together.
    pub fn post(&self, votes: Vec<Vote>) {
        self.board.send_if_modified(|board| {
            let before = board.posted;
            for vote in votes {
                let Checkpoint { source, era, height, next, .. } = vote.checkpoint;
                let posted =
                    Arc::new(Posted { encoded: vote.to_bytes(), vote, bls: OnceLock::new() });
                if era < board.era(source) {
                    continue;
                } else if era > board.era(source) {
                    board.eras.insert(source, era);
                    board.newest.remove(&source);
                    board.handovers.remove(&source);
                }
                if board.newest.get(&source).is_none_or(|(newest, _)| *newest < height) {
                    board.newest.insert(source, (height, posted.clone()));
                }
                if next.is_some() {
                    let handovers = board.handovers.entry(source).or_default();
                    handovers.insert(height, posted.clone());
                    if handovers.len() > HANDOVERS_OF_EACH {
                        handovers.pop_first();
                    }
                }
                if board.recent.len() == RECENT {
                    board.recent.pop_front();
                }
                board.recent.push_back(((source, era, height), posted));
                board.posted += 1;
            }
            board.posted > before
        });
    }

    /// The vote on this checkpoint, if it was posted lately or is its source's newest.
    /// A busy source can push another's items out of the recent ones, but never its newest.
    pub fn find(&self, source: LedgerId, height: Height) -> Option<Arc<Posted>> {
        let board = self.board.borrow();
        let mut recent = board.recent.iter().rev();
        let recent = recent
            .find(|(about, _)| *about == (source, board.era(source), height))
            .map(|(_, it)| it);
        let newest = board.newest.get(&source).filter(|it| it.0 == height).map(|(_, it)| it);
        recent.or(newest).cloned()
    }

    /// The greatest height of `source` that was posted in its newest era.
    pub fn height(&self, source: LedgerId) -> Option<Height> {
        self.board.borrow().newest.get(&source).map(|(height, _)| *height)
    }

    /// Frames of the items about `sources`, unless `connection` is reading already.
    pub fn read(
        &self,
        connection: u64,
        is_paced: bool,
        sources: BTreeSet<LedgerId>,
    ) -> Option<impl Stream<Item = Vec<Bytes>> + use<>> {
        if !self.connections.lock().insert(connection) {
            return None;
        }
        let reader = Reader {
            board: self.board.subscribe(),
            sources,
            read: None,
            unsent: Vec::new(),
            queue: (!is_paced).then(|| self.live.clone()),
            live: None,
            connection,
            connections: self.connections.clone(),
        };
        Some(stream::unfold(reader, |mut reader| async { Some((reader.frame().await?, reader)) }))
    }
}

struct Reader {
    board: watch::Receiver<Board>,
    sources: BTreeSet<LedgerId>,
    read: Option<u64>,
    unsent: Vec<Bytes>,
    /// Where it waits for a live place, if it wants one.
    queue: Option<Arc<Semaphore>>,
    live: Option<OwnedSemaphorePermit>,
    connection: u64,
    connections: Arc<Mutex<BTreeSet<u64>>>,
}

impl Reader {
    async fn frame(&mut self) -> Option<Vec<Bytes>> {
        while self.unsent.is_empty() {
            if self.live.is_none() {
                self.live = self.queue.clone().and_then(|queue| queue.try_acquire_owned().ok());
            }
            if self.read.is_some() {
                if self.live.is_none() {
                    tokio::time::sleep(TIMERS.paced_interval).await;
                }
                self.board.changed().await.ok()?;
            }
            let board = self.board.borrow_and_update();
            self.unsent = board.since(self.read.replace(board.posted), &self.sources);
        }
        let rest = self.unsent.split_off(self.unsent.len().min(FRAME_ITEMS));
        Some(std::mem::replace(&mut self.unsent, rest))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.connections.lock().remove(&self.connection);
    }
}
