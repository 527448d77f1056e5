//! The journal of signed transactions.

use std::fs;
use std::io::ErrorKind;

use tidewater_ledger_state::{AccountId, Action, Transaction};
use tidewater_payment_file::{Journal, Outcome, Progress, Status, read_csv};
use tidewater_protocol::{Digest, LedgerId, NetworkId, SigningKey};

use crate::as_payer;

fn signed(id: &str, nonce: u64) -> Vec<(Vec<String>, Transaction)> {
    let payments = as_payer(|it| read_csv("id,to,amount,asset\na,frankfurt/7,1,EUR", None, it));
    let action = Action::Send(vec![payments.expect("it is valid")[0].request()]);
    let (network, key) = (NetworkId(Digest([1; 32])), SigningKey::from_seed([2; 32]));
    let transaction = Transaction::sign(network, LedgerId(0), AccountId(1), nonce, action, &key);
    vec![(vec![id.into()], transaction.expect("it is small"))]
}

#[test]
fn an_id_is_signed_again_only_after_its_transaction_is_void() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Journal::open(folder.path()).unwrap();
    open().add(signed("a", 0)).unwrap();
    assert_eq!(open().attempts()[0].transaction, signed("a", 0)[0].1);
    assert!(open().add(signed("a", 1)).is_err());

    let mut journal = open();
    journal.close(0, Progress::Void).unwrap();
    journal.add(signed("a", 1)).unwrap();
    let ended = Progress::Ended(vec![Outcome::new(Status::Delivered, "")]);
    journal.close(1, ended.clone()).unwrap();
    journal.sync().unwrap();
    drop(journal);
    let mut journal = open();
    assert_eq!((journal.find("a"), &journal.attempts()[1].progress), (Some((1, 0)), &ended));
    assert!(journal.close(1, Progress::Void).is_err());
}

#[test]
fn a_journal_that_is_in_use_damaged_or_incomplete_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let refusal = || Journal::open(folder.path()).err().map(|it| it.kind());
    let mut journal = Journal::open(folder.path()).unwrap();
    journal.add(signed("a", 0)).unwrap();
    journal.add(signed("b", 1)).unwrap();
    assert_eq!(refusal(), Some(ErrorKind::WouldBlock));
    drop(journal);

    // A crash can leave a draft, of which nothing was sent.
    fs::write(folder.path().join("00000002.page.tidewater-draft"), "half").unwrap();
    assert_eq!(refusal(), None);
    let page = folder.path().join("00000000.page");
    fs::write(&page, fs::read_to_string(&page).unwrap().replace("[\"a\"]", "[\"c\"]")).unwrap();
    assert_eq!(refusal(), Some(ErrorKind::InvalidData));
    fs::remove_file(&page).unwrap();
    assert_eq!(refusal(), Some(ErrorKind::InvalidData));
}
