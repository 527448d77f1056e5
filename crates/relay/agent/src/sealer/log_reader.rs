//! Reads a chain's final blocks, and releases each once none of its events can be missing.
//!
//! A node may page, limit or lose logs without an error. The gateway numbers its events, so a block is
//! complete if a later event has the next number, or if the gateway's count after it is reached.

use tidewater_protocol::canonical;

use super::chain::{BlockId, Chain, ChainBlock, ChainError};
use super::error::SealerError;

/// The most blocks that one request asks for.
const BLOCKS_PER_READ: u64 = 256;
/// For so many blocks after a missing event, the node's hints are not trusted.
const THOROUGH_BLOCKS: u64 = 1024;

/// How far a chain has been read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    pub last: Option<BlockId>,
    /// The number of the next event.
    pub events: u64,
}

canonical!(struct Position { last, events });

impl Position {
    pub fn advance(&mut self, block: &ChainBlock) {
        *self = Self { last: Some(block.id), events: self.events + block.events.len() as u64 };
    }
}

/// Why a read has brought nothing.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// It may succeed later.
    #[error(transparent)]
    Node(#[from] ChainError),
    /// It never will.
    #[error(transparent)]
    Halt(#[from] SealerError),
}

pub struct LogReader {
    /// The end of what has been released, and of what is `held`.
    released: Position,
    read: Position,
    /// The blocks whose last events may be missing.
    held: Vec<ChainBlock>,
    /// The held blocks with events when a later event was found missing. A copy with fewer events does
    /// not replace one, so a node that often loses logs need not give two whole answers in a row.
    kept: Vec<ChainBlock>,
    /// Events were missing lately, so the blocks below this number are read thoroughly.
    thorough_until: u64,
}

impl LogReader {
    pub fn new(position: Position) -> Self {
        Self {
            released: position,
            read: position,
            held: Vec::new(),
            kept: Vec::new(),
            thorough_until: 0,
        }
    }

    /// Returns the next complete blocks, and whether the node has no later final one.
    pub async fn next(&mut self, chain: &dyn Chain) -> Result<(Vec<ChainBlock>, bool), ReadError> {
        let newest = chain.final_block().await?;
        let first = self.read.last.map_or(chain.deployment().first_block, |it| it.number + 1);
        if self.read.last.is_some_and(|it| it.number == newest.number && it != newest) {
            return Err(self.replaced(newest.number));
        }
        if first <= newest.number {
            let numbers = first..(newest.number + 1).min(first + BLOCKS_PER_READ);
            let blocks = chain.blocks(numbers.clone(), first < self.thorough_until).await?;
            if blocks.is_empty() {
                return Err(self.rewind(format!("it lacks its final block {first}")));
            }
            numbers.zip(blocks).try_for_each(|(number, block)| self.hold(number, block))?;
        }
        let is_at_end = self.read.last == Some(newest);
        let complete = if is_at_end && !self.held.is_empty() {
            let (found, expected) = (self.read.events, chain.event_count(newest).await?);
            if found != expected {
                let problem = format!("it gave {found} of {expected} events");
                return Err(self.rewind_keeping_if(found < expected, problem));
            }
            self.held.len()
        } else {
            self.held.iter().rposition(|it| !it.events.is_empty()).unwrap_or(0)
        };
        let blocks = Vec::from_iter(self.held.drain(..complete));
        blocks.iter().for_each(|block| self.released.advance(block));
        if first > newest.number && !is_at_end {
            let behind = format!("the chain's node is behind, at block {}", newest.number);
            return Err(ChainError(behind).into());
        }
        Ok((blocks, is_at_end))
    }

    fn hold(&mut self, number: u64, block: ChainBlock) -> Result<(), ReadError> {
        if block.id.number != number {
            return Err(self.rewind(format!("it left out block {number}")));
        }
        if self.read.last.is_some_and(|it| it.hash != block.parent) {
            return Err(self.replaced(number - 1));
        }
        let is_fuller =
            |it: &&ChainBlock| it.id == block.id && it.events.len() > block.events.len();
        let block = self.kept.iter().find(is_fuller).cloned().unwrap_or(block);
        if let Some((gap, (found, _))) =
            (self.read.events..).zip(&block.events).find(|it| it.0 != it.1.0)
        {
            return Err(self.rewind_keeping_if(gap < *found, format!("it left out event {gap}")));
        }
        self.read.advance(&block);
        self.held.push(block);
        Ok(())
    }

    /// The error when the last block that was read has another hash now.
    fn replaced(&mut self, number: u64) -> ReadError {
        match self.held.is_empty() {
            true => SealerError::Reorg(number).into(),
            false => self.rewind(format!("it has replaced block {number}")),
        }
    }

    /// Rewinds, but keeps the held events if the node `has_too_few`. With too many, one of them is false.
    fn rewind_keeping_if(&mut self, has_too_few: bool, problem: String) -> ReadError {
        let mut kept = std::mem::take(&mut self.held);
        kept.retain(|it| has_too_few && !it.events.is_empty());
        if has_too_few {
            let next = self.read.last.map_or(u64::MAX, |it| it.number + 1);
            self.thorough_until = next.saturating_add(THOROUGH_BLOCKS);
        }
        let error = self.rewind(problem);
        self.kept = kept;
        error
    }

    /// Forgets the held blocks, so that they are read again.
    fn rewind(&mut self, problem: String) -> ReadError {
        *self = Self { thorough_until: self.thorough_until, ..Self::new(self.released) };
        ChainError(format!("the chain's node is incomplete: {problem}")).into()
    }
}

#[cfg(test)]
mod tests {
    use super::super::chain::Recorded;
    use super::*;

    /// Whether `reader` holds block `number` with these events.
    fn holds(reader: &mut LogReader, number: u64, events: &[u64]) -> bool {
        let events = events.iter().map(|it| (*it, Recorded::Started)).collect();
        let id = BlockId { number, hash: Default::default() };
        reader.hold(number, ChainBlock { id, parent: id.hash, time_ms: 0, events }).is_ok()
    }

    #[test]
    fn a_node_that_loses_each_of_two_blocks_logs_in_turn_is_still_read() {
        let reader = &mut LogReader::new(Position::default());
        assert!(holds(reader, 0, &[0]) && !holds(reader, 1, &[2]));
        assert!(holds(reader, 0, &[]) && holds(reader, 1, &[1, 2]));
        assert_eq!((reader.read.events, reader.held[0].events.len()), (3, 1));
    }

    #[test]
    fn an_event_too_many_is_not_kept() {
        let reader = &mut LogReader::new(Position::default());
        assert!(holds(reader, 0, &[0, 1]) && !holds(reader, 1, &[1]));
        assert!(holds(reader, 0, &[0]) && holds(reader, 1, &[1]));
    }
}
