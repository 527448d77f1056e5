use tidewater_protocol::Rules;
use tidewater_protocol::testing::{Testnet, finalize};

use super::*;

const LEDGER: LedgerId = LedgerId(0);

/// Signs `count` headers, and returns them with the file's contents after each.
fn sign(keys: &Testnet, path: &Path, count: usize) -> Vec<(VerifiedHeader, Vec<u8>)> {
    let (mut source, mut last_signed) = (keys.source(LEDGER), LastSigned::new(path.into()));
    Vec::from_iter((0..count).map(|_| {
        let header = finalize(&source.cut()).verify(&keys.genesis).unwrap();
        last_signed.set(&header).unwrap();
        (header, fs::read(path).unwrap())
    }))
}

fn read(keys: &Testnet, path: &Path, bytes: &[u8]) -> Option<Digest> {
    fs::write(path, bytes).unwrap();
    match LastSigned::new(path.into()).read(&keys.genesis, LEDGER) {
        Err(AgentError::LastSignedDamaged(_)) => None,
        found => Some(found.unwrap().unwrap().header().digest()),
    }
}

#[test]
fn neither_a_torn_write_nor_damage_in_one_place_hides_a_header_that_was_shown() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (signed, path) = (sign(&keys, &folder.path().join("a"), 4), folder.path().join("b"));
    for ((shown, before), (_, after)) in signed.iter().zip(&signed[1..]) {
        let expected = Some(shown.header().digest());
        for page in 0..SLOTS {
            let mut damaged = before.clone();
            damaged[page * PAGE_BYTES..][..PAGE_BYTES].fill(0);
            assert_eq!(read(&keys, &path, &damaged), expected);
        }
        let pages = before.chunks(PAGE_BYTES).zip(after.chunks(PAGE_BYTES));
        let torn = pages.map(|(old, new)| if old == new { old } else { &[7; PAGE_BYTES] });
        assert_eq!(read(&keys, &path, &Vec::from_iter(torn).concat()), expected);
    }
}

#[test]
fn a_header_of_later_rules_is_not_taken_for_damage() {
    let (keys, folder) = (Testnet::under(Rules::TWO, 4, 2), tempfile::tempdir().unwrap());
    let path = folder.path().join("a");
    let (header, mut bytes) = sign(&keys, &path, 1).pop().unwrap();
    let rules_at = b"\xffTWRULES\0".len();
    bytes[rules_at] = 9;
    assert_eq!(read(&keys, &path, &bytes), Some(header.header().digest()));
    bytes[2 * PAGE_BYTES + rules_at] = 9;
    fs::write(&path, bytes).unwrap();
    let found = LastSigned::new(path).read(&keys.genesis, LEDGER);
    assert!(matches!(found, Err(AgentError::LaterRules { rules: 9, .. })));
}

fn needs_word(keys: &Testnet, path: &Path) -> bool {
    let mut last_signed = LastSigned::new(path.into());
    last_signed.read(&keys.genesis, LEDGER).unwrap().expect("even a copy binds the agent");
    last_signed.proof(None, Store::default()) != Proof::OwnFiles
}

#[test]
fn a_copy_needs_the_operators_word_and_a_renamed_file_does_not() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let [path, copy, renamed] = ["a", "b", "c"].map(|it| folder.path().join(it));
    let signed = sign(&keys, &path, 3);
    assert!(!needs_word(&keys, &path));
    fs::copy(&path, &copy).unwrap();
    assert!(needs_word(&keys, &copy), "a copy on another machine");
    fs::write(&path, &signed[1].1).unwrap();
    assert!(needs_word(&keys, &path), "a recent copy, written over the file");
    fs::write(&path, &signed[2].1).unwrap();
    fs::rename(&path, &renamed).unwrap();
    assert!(!needs_word(&keys, &renamed));
}

#[test]
fn a_standby_with_a_copy_needs_no_word_once_it_has_followed_the_active_agent() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (signed, copy) = (sign(&keys, &folder.path().join("a"), 2), folder.path().join("b"));
    fs::write(&copy, &signed[0].1).unwrap();
    let store = Store { run: Run::of("first"), ..Store::default() };
    LastSigned::new(copy.clone()).follow(&signed[1].0, store.run, &keys.genesis).unwrap();
    let mut restarted = LastSigned::new(copy);
    restarted.read(&keys.genesis, LEDGER).unwrap();
    assert_eq!(restarted.proof(None, store), Proof::OwnFiles);
}

#[test]
fn a_standby_needs_the_word_for_a_store_that_shows_no_restarts() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (signed, own) = (sign(&keys, &folder.path().join("a"), 1), folder.path().join("b"));
    LastSigned::new(own.clone()).follow(&signed[0].0, None, &keys.genesis).unwrap();
    let mut restarted = LastSigned::new(own);
    restarted.read(&keys.genesis, LEDGER).unwrap();
    assert_eq!(restarted.proof(None, Store::default()), Proof::None(Doubt::StoreShowsNoRestarts));
}

#[test]
fn a_standby_needs_no_word_because_its_store_once_did_not_answer() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (signed, own) = (sign(&keys, &folder.path().join("a"), 2), folder.path().join("b"));
    let mut standby = LastSigned::new(own);
    standby.follow(&signed[0].0, Run::of("first"), &keys.genesis).unwrap();
    standby.follow(&signed[1].0, None, &keys.genesis).unwrap();
    let proof = |run| standby.proof(None, Store { run: Run::of(run), ..Store::default() });
    assert_eq!(proof("first"), Proof::OwnFiles);
    assert_eq!(proof("second"), Proof::None(Doubt::StoreHasRestarted));
}

#[test]
fn an_empty_or_shortened_file_is_damaged_and_one_of_an_earlier_release_is_read() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let path = folder.path().join("a");
    let (header, bytes) = sign(&keys, &path, 3).pop().unwrap();
    for length in [0, 1, PAGE_BYTES, bytes.len() - 1] {
        assert_eq!(read(&keys, &path, &bytes[..length]), None, "{length} bytes");
    }
    assert_eq!(read(&keys, &path, &header.proof().to_bytes()), Some(header.header().digest()));
}

#[test]
fn a_power_cut_that_tears_every_unsynced_write_leaves_a_header_and_needs_no_word() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (path, mut source) = (folder.path().join("a"), keys.source(LEDGER));
    let mut last_signed = LastSigned::new(path.clone());
    let mut sign = || {
        let header = finalize(&source.cut()).verify(&keys.genesis).unwrap();
        last_signed.write(&header, Basis::Journal(Run::UNKNOWN)).unwrap();
        (header.header().height.0, fs::read(&path).unwrap())
    };
    let (_, _, (height, last)) = (sign(), sign(), sign());
    let pages = last.chunks(PAGE_BYTES).enumerate();
    let torn = pages.map(|(slot, new)| if slot % 2 == 1 { new } else { &[7; PAGE_BYTES] });
    fs::write(&path, Vec::from_iter(torn).concat()).unwrap();
    let mut restarted = LastSigned::new(path);
    restarted.read(&keys.genesis, LEDGER).unwrap().unwrap();
    let proof = |step| restarted.proof(Some(step), Store::default());
    assert_eq!(proof(height), Proof::OwnFiles);
    assert_eq!(proof(height - 1), Proof::None(Doubt::JournalIsBehind));
}

#[test]
fn a_standby_replaces_an_empty_file_by_a_followed_header_and_never_removes_it() {
    let (keys, folder) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
    let (signed, own) = (sign(&keys, &folder.path().join("a"), 1), folder.path().join("b"));
    fs::write(&own, []).unwrap();
    let mut standby = LastSigned::new(own);
    assert!(standby.follow(&signed[0].0, Run::of("first"), &keys.genesis).unwrap());
    assert_eq!(standby.read(&keys.genesis, LEDGER).unwrap(), Some(signed[0].0.clone()));
}
