//! Tests of the store, which is given pages of a ledger that only sends.

use std::collections::BTreeMap;
use std::ops::Range;

use tempfile::TempDir;
use tidewater_ledger_state::{AssetId, OutcomeProof, ProvenOutcome};
use tidewater_protocol::testing::{TestSource, Testnet, finalize};
use tidewater_protocol::{Era, Sequence};

use super::*;
use crate::page::{Page, PageBlock};
use crate::{EntryOutcome, Missing, Query};

const OWN: LedgerId = LedgerId(0);
const PEER: LedgerId = LedgerId(1);
const DAY_MS: u64 = 86_400_000;

struct Ledger {
    keys: Testnet,
    source: TestSource,
    blocks: Vec<PageBlock>,
    folder: TempDir,
}

impl Ledger {
    fn new() -> Self {
        let keys = Testnet::new(4, 2);
        let (source, folder) = (keys.source(OWN), tempfile::tempdir().unwrap());
        Self { keys, source, blocks: Vec::new(), folder }
    }

    /// Account 7 is also called GB33.
    fn open(&self) -> Store {
        let store = Store::open(self.folder.path(), self.keys.genesis.network, OWN, 0).unwrap();
        store.set_names(Some(vec![("GB33".parse().unwrap(), 7)])).unwrap();
        store
    }

    /// Makes a block with a transfer for each payer and reference.
    fn block(&mut self, time_ms: u64, payments: &[(&str, &str)]) {
        for (from, reference) in payments {
            let (from, reference) = (from.as_bytes(), reference.as_bytes());
            let content = Content::Transfer { asset: AssetId(0), amount: 5, reference };
            self.source.send(PEER, &Body { from, to: b"9", expires_ms: None, content }.to_bytes());
        }
        let header = finalize(&tidewater_protocol::Header { time_ms, ..self.source.cut() });
        self.blocks.push(PageBlock { header, steps: Vec::new(), applied: BTreeMap::new() });
    }

    /// Commits the new blocks, of whose messages only those in `kept` can be read.
    fn commit(&mut self, store: &Store, kept: Range<u64>, follows_pruned: bool) {
        let blocks = std::mem::take(&mut self.blocks);
        let size = blocks.last().unwrap().header.header.lane_head(PEER).size;
        let sent = vec![self.source.batch(PEER, kept, size)];
        let page = Page { blocks, sent, follows_pruned };
        page.commit(store, store.reader().cursor().unwrap()).unwrap();
    }

    fn with_five_payments() -> (Self, Store) {
        let mut ledger = Self::new();
        let store = ledger.open();
        ledger.block(DAY_MS - 1, &[("7", "rent"), ("70", "rent")]);
        ledger.block(DAY_MS, &[("GB33", "tax")]);
        ledger.commit(&store, 0..3, false);
        ledger.block(DAY_MS + 5, &[]);
        ledger.block(3 * DAY_MS + 1, &[("7", "rent"), ("8", "")]);
        ledger.commit(&store, 3..5, false);
        (ledger, store)
    }
}

fn numbers(store: &Store, query: Query) -> Vec<u64> {
    store.reader().search(&query).unwrap().entries.iter().map(|it| it.id.sequence.0).collect()
}

fn of_account(address: &str) -> Query {
    Query { account: Some(address.parse().unwrap()), ..Query::default() }
}

#[test]
fn a_search_finds_exactly_the_payments_of_an_account_a_reference_and_a_period() {
    let (_ledger, store) = Ledger::with_five_payments();
    let rent = |it: Query| Query { reference: Some("rent".into()), ..it };
    let within = |period, it: Query| Query { period, ..it };
    assert_eq!(numbers(&store, Query::default()), [0, 1, 2, 3, 4]);
    assert_eq!(numbers(&store, of_account("7")), [0, 2, 3]);
    assert_eq!(numbers(&store, of_account("GB33")), [0, 2, 3]);
    assert!(numbers(&store, of_account("9")).is_empty(), "that is the other ledger's account");
    assert_eq!(numbers(&store, rent(Query::default())), [0, 1, 3]);
    assert_eq!(numbers(&store, rent(of_account("7"))), [0, 3]);
    assert_eq!(numbers(&store, within(0..DAY_MS, Query::default())), [0, 1]);
    assert_eq!(numbers(&store, within(DAY_MS..2 * DAY_MS, of_account("7"))), [2]);
    assert!(numbers(&store, within(2 * DAY_MS..3 * DAY_MS, Query::default())).is_empty());
    assert!(
        numbers(&store, within(Range { start: 4 * DAY_MS, end: DAY_MS }, rent(Query::default())))
            .is_empty()
    );
}

#[test]
fn pages_follow_each_other_without_a_gap_or_a_repeat() {
    let (_ledger, store) = Ledger::with_five_payments();
    let first = store.reader().search(&Query { limit: 2, ..of_account("7") }).unwrap();
    let rest = Query { start: first.next, ..of_account("7") };
    assert_eq!(first.entries.len(), 2);
    let last = store.reader().search(&rest).unwrap();
    assert_eq!((first.has_more, last.has_more, last.next.position), (true, false, 5));
    assert_eq!(numbers(&store, rest), [3]);
    assert!(first.entries.iter().all(|it| it.outcome == EntryOutcome::Pending));
}

#[test]
fn a_copy_goes_on_from_a_bookmark_only_if_it_has_read_the_same_row_before_it() {
    let blocks = |ledger: &mut Ledger| {
        ledger.block(1, &[("7", "a"), ("7", "b")]);
        ledger.block(2, &[("7", "c"), ("7", "d")]);
    };
    let mut ledger = Ledger::new();
    let original = ledger.open();
    blocks(&mut ledger);
    ledger.commit(&original, 0..4, false);
    let bookmark = original.reader().search(&Query { limit: 2, ..Query::default() }).unwrap().next;
    assert_eq!(bookmark.to_string().parse(), Ok(bookmark));
    // The copy has lost nothing, the first message, or the first block's time.
    for (first, pruned_blocks, goes_on) in [(0, 0, true), (1, 0, false), (0, 1, false)] {
        let mut ledger = Ledger::new();
        let copy = ledger.open();
        let mut writer = copy.writer();
        writer.put(Table::Id.prefix(), bookmark.store);
        writer.commit().unwrap();
        assert_eq!(copy.reader().has_place(bookmark).unwrap(), None);
        blocks(&mut ledger);
        ledger.blocks.drain(..pruned_blocks);
        ledger.commit(&copy, first..4, pruned_blocks > 0);
        assert_eq!(copy.reader().has_place(bookmark).unwrap(), Some(goes_on));
        let without_hash = format!("{}.{}", bookmark.store, bookmark.position).parse().unwrap();
        assert_eq!(copy.reader().has_place(without_hash).unwrap(), Some(goes_on));
    }
}

#[test]
fn a_reopened_store_has_its_cursor_and_proves_each_message_from_the_proof_of_its_run() {
    let (ledger, store) = Ledger::with_five_payments();
    drop(store);
    let store = ledger.open();
    assert_eq!(store.reader().cursor().unwrap().rows, 5);
    let id = |sequence| MessageId { lane: store.lane_to(PEER), sequence: Sequence(sequence) };
    for id in (0..5).map(id) {
        let (signed_header, batch) = store.reader().proof(id).unwrap().unwrap().sent.unwrap();
        let shown =
            OutcomeProof::Sent { signed_header, batch }.verify(&ledger.keys.genesis).unwrap();
        assert_eq!((shown.message.id, shown.outcome), (id, ProvenOutcome::Sent));
    }
    assert!(store.reader().proof(id(5)).unwrap().is_none());
}

#[test]
fn pruned_messages_and_pruned_times_are_gaps_in_the_periods_that_they_may_concern() {
    let (mut ledger, store) = Ledger::with_five_payments();
    ledger.block(5 * DAY_MS, &[("7", "a"), ("7", "b"), ("7", "c")]);
    ledger.block(5 * DAY_MS + 1, &[("7", "d")]);
    ledger.commit(&store, 7..9, true);
    let gaps = |period| {
        let found = store.reader().search(&Query { period, ..Query::default() }).unwrap().gaps;
        Vec::from_iter(
            found.iter().map(|it| (it.missing, it.era, it.sequences.start.0..it.sequences.end.0)),
        )
    };
    let all = [(Missing::Messages, Era(0), 5..7), (Missing::Times, Era(0), 7..8)];
    assert_eq!(gaps(4 * DAY_MS..5 * DAY_MS), all);
    assert!(gaps(0..3 * DAY_MS).is_empty() && gaps(6 * DAY_MS..u64::MAX).is_empty());
    assert_eq!(numbers(&store, of_account("7")), [0, 2, 3, 7, 8]);
}

#[test]
fn another_ledgers_store_is_refused() {
    let ledger = Ledger::new();
    let open = |id| Store::open(ledger.folder.path(), ledger.keys.genesis.network, id, 0);
    drop(ledger.open());
    assert!(matches!(open(PEER), Err(Error::Foreign)));
}
