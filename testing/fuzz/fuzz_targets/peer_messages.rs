//! What validators, relayers and ledgers send each other beside submissions. The first byte chooses
//! the kind. The rest is either its bytes, or edits to a valid one.

#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use tidewater_aggregator::{BatchVote, Reply, Request};
use tidewater_connector::{CheckpointId, Delta};
use tidewater_host::{BlockEvents, Body, Event, LaneExcerpt};
use tidewater_protocol::testing::{Testnet, finalize};
use tidewater_protocol::{Digest, Encode, Header, LedgerId, LimitChange, Rules, SignedHeader};

use crate::edits::{altered, canonical};

mod edits;

const PEER: LedgerId = LedgerId(1);

static NETWORK: LazyLock<Testnet> = LazyLock::new(|| Testnet::under(Rules::TWO, 1, 3));

static EXCERPT: LazyLock<(Header, LaneExcerpt)> = LazyLock::new(|| {
    let change = LimitChange::ClaimLost(Vec::new());
    let events =
        vec![Event::Transaction(0u8), Event::LimitsChanged { source: PEER, number: 0, change }];
    let events = BlockEvents::new(Rules::TWO, Digest::default(), events);
    let header = Header { entries: events.head(), ..NETWORK.source(LedgerId(0)).cut() };
    let excerpt = LaneExcerpt::build(PEER, &events, []);
    assert_eq!(excerpt.verify(PEER, &header), Ok(()));
    (header, excerpt)
});

/// Two successive headers of one ledger.
static HEADERS: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
    let mut source = NETWORK.source(LedgerId(0));
    [(); 2].map(|()| {
        source.send(PEER, b"body");
        finalize(&source.cut()).to_bytes()
    })
});

fn delta(bytes: Bytes) {
    let base = &HEADERS[0];
    let Some(Ok(target)) = canonical::<Delta>(bytes.clone()).map(|it| it.apply(base)) else {
        return;
    };
    assert!(target.len() <= base.len() + bytes.len());
    assert_eq!(Delta::between(base, &target).apply(base).as_ref(), Ok(&target));
    canonical::<SignedHeader>(target).map(|it| it.verify(&NETWORK.genesis));
}

fn excerpt(bytes: Bytes) {
    let (header, genuine) = &*EXCERPT;
    let Some(excerpt) = canonical::<LaneExcerpt>(bytes) else { return };
    if excerpt.verify(PEER, header).is_ok() {
        assert!(excerpt.events.iter().all(|it| genuine.events.contains(it)));
    }
}

fn body(bytes: &[u8]) {
    let Some((body, stamp)) = Body::parse(bytes).zip(Body::stamp(bytes)) else { return };
    let mut again = Vec::new();
    body.encode_stamped(stamp, &mut again);
    assert_eq!(again, bytes);
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [choice, rest @ ..] = data else { return };
    let bytes = Bytes::copy_from_slice(rest);
    match choice % 9 {
        0 => body(rest),
        1 => delta(bytes),
        2 => delta(altered(&Delta::between(&HEADERS[0], &HEADERS[1]).to_bytes(), rest)),
        3 => excerpt(bytes),
        4 => excerpt(altered(&EXCERPT.1.to_bytes(), rest)),
        5 => canonical::<BatchVote>(bytes).into_iter().flat_map(BatchVote::votes).for_each(drop),
        6 => _ = canonical::<Request>(bytes),
        7 => _ = canonical::<Reply>(bytes),
        _ => _ = canonical::<CheckpointId>(bytes),
    }
});
