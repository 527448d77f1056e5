//! Tests of the tally, with parts that a dishonest archive or a file's writer could make.

use futures::FutureExt;
use tidewater_ledger_state::{
    Applied, AssetId, Body, Content, LedgerEvent, LedgerEvents, MessageError, MessageFailure,
    Receipt,
};
use tidewater_protocol::testing::{TestSource, Testnet, finalize, finalize_by};
use tidewater_protocol::{Digest, Encode, Header, Height, SignedHeader, Versioned};

use super::tally::Tally;
use super::*;

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const EUR: AssetId = AssetId(0);
const SETTLES: &str = "tw:settles=1970-01-01";

/// Message `n` carries 10^n. The day is from 100 to 200 ms, and has the messages 1 to 5.
struct Lanes {
    keys: Testnet,
    source: TestSource,
    /// The source's blocks, at 99, 100, 199 and 200 ms.
    headers: Vec<SignedHeader>,
}

impl Lanes {
    fn new(payer: &str) -> Self {
        let keys = Testnet::new(4, 2);
        let (mut source, mut headers) = (keys.source(LANE.source), Vec::<SignedHeader>::new());
        let (plain, settlement) = ((payer, "9", ""), ("5", "6", SETTLES));
        let blocks = [
            (99, vec![plain]),
            (100, vec![plain, plain]),
            (199, vec![settlement, ("5", "9", SETTLES), ("7", "6", SETTLES)]),
            (200, vec![plain]),
        ];
        for (time_ms, transfers) in blocks {
            for (from, to, reference) in transfers {
                let amount = 10u128.pow(source.tree(LANE.destination).size() as u32);
                let [from, to, reference] = [from, to, reference].map(str::as_bytes);
                let content = Content::Transfer { asset: EUR, amount, reference };
                let body = Body { from, to, expires_ms: None, content };
                source.send(LANE.destination, &body.to_bytes());
            }
            let parent = headers.last().map(|it| it.header.digest()).unwrap_or_default();
            headers.push(finalize(&Header { time_ms, parent, ..source.cut() }));
        }
        Self { keys, source, headers }
    }

    fn cut_offs(&self, [a, b, c, d]: [usize; 4]) -> Part {
        let pair = |before: usize, after: usize| CutOff {
            before: Some(self.headers[before].clone()),
            after: self.headers[after].clone(),
        };
        Part::CutOffs { opening: pair(a, b), closing: pair(c, d) }
    }

    /// Some messages under one receipt of all seven, in which number 2 has failed for this `reason`.
    fn run(&self, numbers: Range<u64>, reason: MessageError) -> BoundReceipt {
        let (sequence, refusal) = (Sequence(2), Some(Sequence(0)));
        let event = LedgerEvent::Applied(Applied {
            source: LANE.source,
            sequences: Sequence(0)..Sequence(7),
            certified: Height(4),
            head: self.source.tree(LANE.destination).head(),
            failures: vec![MessageFailure { sequence, reason, refusal, is_refunded: true }],
            replies: Vec::new(),
            burned: Vec::new(),
        });
        let header = self.keys.source(LANE.destination).cut();
        let events = LedgerEvents::new(header.rules(), Digest::default(), vec![event]);
        let signed = finalize(&Header { entries: events.head(), ..header });
        let receipt = Receipt::build(&signed, &events, 0).unwrap();
        BoundReceipt { batch: self.source.batch(LANE.destination, numbers, 7), receipt }
    }

    fn runs(&self, runs: &[(u64, u64)]) -> Part {
        Part::Runs(runs.iter().map(|it| self.run(it.0..it.1, MessageError::Expired)).collect())
    }

    /// Tallies these parts of the first lane. The other has no message.
    fn tally(&self, cut_offs: Part, runs: Part) -> Result<Closing, NoFigure> {
        let after = finalize(&Header { time_ms: 300, ..self.keys.source(LANE.destination).cut() });
        let idle = CutOff { before: None, after };
        let idle = Part::CutOffs { opening: idle.clone(), closing: idle };
        let accounts = Some(("5".parse().unwrap(), "6".parse().unwrap()));
        let terms = Terms { day: Day::of(0), period: 100..200, lane: LANE, accounts };
        let mut parts = [cut_offs, runs, idle].into_iter();
        let next = async |_, _| Ok(parts.next().unwrap());
        Tally::new(terms, &self.keys.genesis).complete(next).now_or_never().unwrap()
    }
}

#[test]
fn a_day_has_its_delivered_transfers_and_only_one_between_both_declared_accounts_settles() {
    let lanes = Lanes::new("1");
    let closing = lanes.tally(lanes.cut_offs([0, 1, 2, 3]), lanes.runs(&[(1, 4), (4, 6)])).unwrap();
    let (debtor, _, owed) = closing.net(EUR);
    assert_eq!((debtor.lane, owed), (LANE, 110_010));
    assert_eq!(debtor.sum(EUR), Sum { count: 3, paid: 110_010, settled: 1000 });
}

#[test]
fn no_other_choice_of_headers_messages_or_receipts_gives_a_figure() {
    let (lanes, forged) = (Lanes::new("1"), Lanes::new("2"));
    let (cut_offs, runs) = (|| lanes.cut_offs([0, 1, 2, 3]), || lanes.runs(&[(1, 6)]));
    let edited = |edit: &dyn Fn(&mut BoundReceipt)| {
        let mut run = lanes.run(1..6, MessageError::Expired);
        edit(&mut run);
        Part::Runs(vec![run])
    };
    let hide_failure = |it: &mut BoundReceipt| {
        let LedgerEvent::Applied(applied) = &mut it.receipt.event else { unreachable!() };
        applied.failures.clear();
    };
    let sign_as_source = |it: &mut BoundReceipt| {
        let header = it.receipt.signed_header.header.clone();
        it.receipt.signed_header = finalize(&Header { ledger: LANE.source, ..header });
    };
    let sign_alone = |it: &mut BoundReceipt| {
        it.receipt.signed_header = finalize_by(&it.receipt.signed_header.header, [0]);
    };
    let applied_earlier = Part::Runs(vec![lanes.run(1..6, MessageError::AppliedEarlier)]);
    let unapplied = Part::Unapplied(lanes.source.batch(LANE.destination, 1..6, 7));
    let cases = [
        ("skipped block", lanes.cut_offs([0, 1, 1, 3]), lanes.runs(&[(1, 3)])),
        ("early closing", lanes.cut_offs([0, 1, 1, 2]), lanes.runs(&[(1, 3)])),
        ("late opening", lanes.cut_offs([1, 2, 2, 3]), lanes.runs(&[(3, 6)])),
        ("message left out", cut_offs(), lanes.runs(&[(1, 3), (4, 6)])),
        ("message twice", cut_offs(), lanes.runs(&[(1, 4), (3, 6)])),
        ("short", cut_offs(), lanes.runs(&[(1, 5)])),
        ("long", cut_offs(), lanes.runs(&[(1, 7)])),
        ("forgeries applied", cut_offs(), forged.runs(&[(1, 6)])),
        ("other branch", forged.cut_offs([0, 1, 2, 3]), runs()),
        ("failure hidden", cut_offs(), edited(&hide_failure)),
        ("the source's receipt", cut_offs(), edited(&sign_as_source)),
        ("no quorum", cut_offs(), edited(&sign_alone)),
        ("outcome not shown", cut_offs(), applied_earlier),
        ("transfers without receipts", cut_offs(), unapplied),
        ("gap", cut_offs(), Part::Gap(Sequence(3))),
    ];
    for (case, cut_offs, runs) in cases {
        let found = lanes.tally(cut_offs, runs);
        assert!(matches!(found, Err(NoFigure::CannotTell(_))), "{case}: {found:?}");
    }
    let pending = lanes.tally(cut_offs(), Part::Pending(Sequence(5)));
    assert!(matches!(pending, Err(NoFigure::NotYet(_))), "{pending:?}");
}
