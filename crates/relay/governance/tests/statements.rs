//! What a statement's lines become, and which of them are refused.
#![allow(clippy::unwrap_used)]

use anyhow::Result;
use tidewater_governance::{Statement, add_statement, check_eras, plan_credits, plan_debits};
use tidewater_host::Loss;
use tidewater_protocol::testing::Testnet;
use tidewater_protocol::{
    Era, Lane, LedgerId, LimitChange, LostTransfer, Reconciliation, Register, Sequence,
};

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const BACKUP: (Era, Sequence) = (Era(0), Sequence(3));

fn register() -> Register {
    Testnet::new(4, 2).genesis.register.clone()
}

/// Parses a file in which `$` stands for the first asset's name.
fn parse(text: &str) -> Result<Statement> {
    let register = register();
    Statement::parse(&text.replace('$', &register.assets()[0].name), LANE.source, &register)
}

/// A statement of lines `NUMBER,AMOUNT,ERA`.
fn statement(lines: &[&str]) -> Statement {
    let lines = String::from_iter(lines.iter().map(|it| format!("0/1/{it},1,$,2\n")));
    parse(&format!("message,amount,era,sender,asset,payee\n{lines}")).unwrap()
}

fn debits(lines: &[&str], debited: &[LostTransfer], live_era: u64) -> Result<Vec<LostTransfer>> {
    match plan_debits(&statement(lines), LANE, BACKUP, Era(live_era), debited)? {
        LimitChange::DebitLost(transfers) => Ok(transfers.to_vec()),
        other => panic!("{other:?}"),
    }
}

fn credits(lines: &[&str], debited: &[LostTransfer], last_era: u64) -> Result<LimitChange> {
    let skipped = [Sequence(3)..Sequence(5), Sequence(5)..Sequence(9)];
    plan_credits(&statement(lines), LANE, BACKUP, &skipped, debited, |_| Era(last_era))
}

fn positions(transfers: &[LostTransfer]) -> Vec<(u64, u64)> {
    transfers.iter().map(|it| (it.era.0, it.sequence.0)).collect()
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, words: &str) {
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(words), "{error}");
}

#[test]
fn a_file_as_people_save_it_names_the_same_payment() {
    let transfers = |text| plan_debits(&parse(text).unwrap(), LANE, BACKUP, Era(1), &[]).unwrap();
    let clean = transfers("message,sender,amount,asset,payee\n0/1/5,1,10,$,2\n");
    for text in [
        "message,sender,amount,asset,payee\n0/1/5,0/1,10,$,1/2",
        "\u{feff}Message,Sender,Amount,Asset,Payee\r\n0/1/5,1,10,$,2\r\n,,,,\r\n",
        "\npayee, note, asset, amount, sender, message\n\n2,\"a, b\", $, 10, 1,\"0/1/5\"\n",
    ] {
        assert_eq!(transfers(text), clean, "{text}");
    }
}

#[test]
fn no_field_of_a_line_is_guessed() {
    for (line, words) in [
        ("0/1/5,1,10,1", "in line 4: it has 4 fields"),
        ("0/1/5,1,10,00,$,1", "it has 6 fields"),
        ("0/1/5,1,10,,1", "asset"),
        ("0/1/5,,10,$,1", "in `sender`: it names no account"),
        ("0/1/5,1,10,$,", "in `payee`: it names no account"),
        ("0/1/5,1/1,10,$,1", "is not on ledger"),
        ("0/1/5,1,10,$,0/1", "is not on ledger"),
        ("1/0/5,1,10,$,1", "not a message of ledger"),
        ("0/1/5@x,1,10,$,1", "@ERA"),
    ] {
        let text = format!("message,sender,amount,asset,payee\r\n0/1/4,1,1,$,1\r\n\r\n{line}");
        assert_refused(parse(&text), words);
    }
}

#[test]
fn a_file_of_another_shape_is_refused_with_its_cause() {
    assert_refused(parse("0/1/5 1 10 $ 2"), "begins with the header");
    let unclosed = "message,sender,amount,asset,payee,note\n0/1/4,1,1,$,1,\"a\n0/1/5,1,1,$,1,b";
    assert_refused(parse(unclosed), "in line 2: a field runs over several lines");
    assert_refused(parse(""), "begins with the header");
    assert_refused(parse("message;sender;amount;asset;payee"), "semicolons");
    assert_refused(parse("message,sender,amount,asset,payee,Amount"), "two columns");
    assert_refused(parse("message,sender,amount,asset,payee\n"), "no payment");
}

#[test]
fn a_debit_names_its_era_if_several_were_lost() {
    assert_eq!(positions(&debits(&["5,7,"], &[], 1).unwrap()), [(0, 5)]);
    assert_eq!(positions(&debits(&["5@1,7,"], &[], 2).unwrap()), [(1, 5)]);
    assert_refused(debits(&["5,7,"], &[], 2), "in a column `era`");
    assert_refused(debits(&["5@1,7,"], &[], 3), "in a column `era`");
    assert_refused(debits(&["5@1,7,0"], &[], 2), "later era");
}

#[test]
fn equal_payments_of_two_lost_eras_are_both_debited() {
    assert_eq!(positions(&debits(&["5,7,0", "5,7,1"], &[], 2).unwrap()), [(0, 5), (1, 5)]);
    let debited = debits(&["5,7,1"], &[], 2).unwrap();
    assert_eq!(positions(&debits(&["5,7,0"], &debited, 2).unwrap()), [(0, 5)]);
}

#[test]
fn no_debit_is_signed_that_the_ledger_would_take_for_another_payment() {
    let debited = debits(&["5,7,"], &[], 1).unwrap();
    assert_eq!(debits(&["5,7,"], &debited, 1).unwrap(), debited);
    assert_refused(debits(&["5,8,"], &debited, 1), "another sender or value");
    assert_refused(debits(&["5,7,", "5,8,"], &[], 1), "lines 2 and 3 name the same message");
}

#[test]
fn only_a_lost_payment_is_debited() {
    assert_refused(debits(&["5,7,1"], &[], 1), "not a lost one");
    assert_refused(debits(&["5@1,7,"], &[], 1), "not a lost one");
    assert_refused(debits(&["5,7,"], &[], 0), "never been restored");
    assert_refused(debits(&["2,7,"], &[], 1), "in the backup");
}

#[test]
fn a_credit_names_its_era_if_several_had_its_number() {
    assert!(credits(&["5,7,"], &[], 0).is_ok());
    assert_refused(credits(&["5,7,1"], &[], 0), "not a lost one");
    assert_refused(credits(&["9,7,"], &[], 0), "was not skipped");
    let debited = debits(&["5,8,"], &[], 1).unwrap();
    assert!(credits(&["5,7,1"], &debited, 1).is_ok());
    assert_refused(credits(&["5,7,"], &debited, 1), "in a column `era`");
    assert_refused(credits(&["5,7,0"], &debited, 1), "another payment");
    assert_refused(credits(&["5,7,1", "5,9,1"], &debited, 1), "the same message");
}

#[test]
fn a_reconciliation_lists_one_number_once_in_each_lost_era() {
    let loss = Loss { backup_era: BACKUP.0, sent: BACKUP.1, new_era: Era(2) };
    let (mut order, mut pages) = (Reconciliation::deferral(LANE.reverse(), Era(2)), Vec::new());
    let mut add = |lines: &[&str]| add_statement(&statement(lines), &mut order, &mut pages, loss);
    add(&["5,7,1"]).unwrap();
    assert_refused(add(&["5,7,"]), "in a column `era`");
    assert_refused(add(&["5,7,1"]), "listed already");
    assert_refused(add(&["5,7,2"]), "not a lost one");
    assert_refused(add(&["2,7,1"]), "in the backup");
    assert_refused(add(&["6,7,1", "6,7,1"]), "the same message");
    add(&["5,7,0", "6,7,0"]).unwrap();
    let listed = Vec::from_iter(pages[0].sends.iter().filter_map(|it| it.transfer()));
    assert_eq!(positions(&listed), [(0, 5), (0, 6), (1, 5)]);
    assert_eq!(order.pages, [pages[0].digest()]);
}

#[test]
fn a_line_that_fits_two_restores_needs_its_era() {
    let check = |lines: &[&str], debited: &[LostTransfer]| {
        let lost_eras = |it: Sequence| (0..=u64::from(it.0 >= 5)).map(Era);
        check_eras(&statement(lines), LANE, debited, lost_eras).map_err(|it| it.to_string())
    };
    assert!(check(&["4,1,", "5,1,"], &[]).unwrap_err().contains("line 3"));
    assert_eq!(check(&["4,1,", "5,1,0", "6@1,1,"], &[]), Ok(()));
    let debited = debits(&["5,1,0"], &[], 1).unwrap();
    assert!(check(&["5,1,"], &debited).is_err());
    assert_eq!(check(&["5,2,"], &debited), Ok(()));
}
