//! Signing from appended subtrees, and what a validator writes and remembers among many ledgers.

use std::sync::Arc;

use tidewater_protocol::testing::{TestSource, Testnet, finalize, vote_key};
use tidewater_protocol::*;
use tidewater_validator::*;

const SOURCE: LedgerId = LedgerId(0);

fn cut(source: &mut TestSource, genesis: &Genesis, sends: &[(u16, &str)]) -> VerifiedHeader {
    sends.iter().for_each(|(to, body)| _ = source.send(LedgerId(*to), body.as_bytes()));
    finalize(&source.cut()).verify(genesis).unwrap()
}

/// Checks `later` against `earlier` with all that `source` can show of the lanes' growth.
fn extend(
    source: &TestSource,
    earlier: &VerifiedHeader,
    later: &VerifiedHeader,
) -> Option<VerifiedHeader> {
    let (mut frontiers, mut appended) = (LaneFrontiers::default(), Vec::new());
    for (to, new) in later.checkpoint().lanes() {
        let old = earlier.header().lane_head(to).size.min(new.size);
        let growth = Growth::build(source.tree(to), old, new.size).unwrap();
        appended.extend(growth.appended);
        frontiers.learn(earlier, to, growth.before);
    }
    frontiers.advance(earlier, later, &appended)
}

#[test]
fn appended_subtrees_stand_for_proofs_only_from_the_checkpoint_that_was_signed() {
    let network = Testnet::new(4, 3);
    let (genesis, [mut source, mut fork]) =
        (&network.genesis, [(); 2].map(|()| network.source(SOURCE)));
    let mut signer = Signer::new(&Arc::new(genesis.clone()), vote_key(0), &Default::default());
    let signed = cut(&mut source, genesis, &[(1, "a"), (2, "b")]);
    signer.on_header(&signed, &[]).unwrap();

    let rewritten = cut(&mut fork, genesis, &[(1, "a"), (2, "x")]);
    let forked = cut(&mut fork, genesis, &[(1, "c"), (2, "d")]);
    assert_eq!(extend(&fork, &signed, &forked), None);
    let refusal = signer.on_header(&extend(&fork, &rewritten, &forked).unwrap(), &[]);
    assert!(matches!(refusal, Err(SignError::MissingProofs(_))));

    let next = cut(&mut source, genesis, &[(1, "c"), (2, "d")]);
    assert_eq!(extend(&source, &next, &signed), None);
    assert_eq!(extend(&source, &signed, &rewritten), None);
    assert!(matches!(signer.on_header(&next, &[]), Err(SignError::MissingProofs(_))));
    signer.on_header(&extend(&source, &signed, &next).unwrap(), &[]).unwrap();
}

#[test]
fn a_log_among_64_ledgers_stays_small_and_remembers_every_row_of_the_newest_votes() {
    log_among_64_ledgers(Rules::ONE, 9);
    // A history also remembers its first checkpoint under rules 2.
    log_among_64_ledgers(Rules::TWO, 10);
}

fn log_among_64_ledgers(rules: Rules, most_remembered: usize) {
    let (network, folder) = (Testnet::under(rules, 4, 64), tempfile::tempdir().unwrap());
    let (genesis, path) = (Arc::new(network.genesis.clone()), folder.path().join("journal"));
    let mut sources = Vec::from_iter(genesis.ledger_ids().map(|it| network.source(it)));
    let mut newest = Vec::from_iter(sources.iter_mut().map(|it| cut(it, &genesis, &[])));
    let sends = Vec::from_iter((0..32).map(|to| (to, "a")));
    for restart in 0..8 {
        let mut log = VoteLog::open_file(&path, &genesis).unwrap();
        let remembered = log.histories().values().filter_map(|it| Some(it.newest()?.to_bytes()));
        assert!(restart == 0 || remembered.eq(newest.iter().map(|it| it.checkpoint().to_bytes())));
        assert!(log.histories().values().all(|it| it.remembered().count() <= most_remembered));
        let mut signer = Signer::new(&genesis, vote_key(0), log.histories());
        for _ in 0..10 {
            for (source, last) in sources.iter_mut().zip(&mut newest) {
                let next = cut(source, &genesis, &sends);
                signer.on_header(&extend(source, last, &next).unwrap(), &[]).unwrap();
                *last = next;
            }
            log.record(&signer.take_batch().unwrap()).unwrap();
        }
    }
    assert!(std::fs::metadata(&path).unwrap().len() < 20 << 20);
}
