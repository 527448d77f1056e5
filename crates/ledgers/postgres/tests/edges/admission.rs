//! Runs one table of cases, which the SQLite example passes too, against every way to send.

use std::collections::{HashMap, HashSet};

use tidewater_postgres::tokio_postgres::Client;

use crate::fixture::run;
use crate::history::History;

const CASES: &str = include_str!("../../../send-cases.txt");

/// Returns a send's id or its SQLSTATE. `statement` yields an id, or a set's result whose last row counts.
async fn try_send(client: &Client, statement: &str) -> Result<i64, String> {
    let rows = client.query(statement, &[]).await;
    let row = rows.map_err(|error| error.code().unwrap().code().to_owned())?.pop().unwrap();
    row.get::<_, Option<i64>>("id").ok_or_else(|| row.get("error_code"))
}

/// `way` is a statement with `{}` for the arguments of `pay`. `rate` is that of the accounts.
async fn passes_every_case(way: &str, rate: &str) {
    let (mut history, mut given) = (History::start().await, HashSet::new());
    for (number, case) in CASES.split("\ncase ").enumerate().skip(1) {
        let accounts = format!("'{{a{number}, b{number}}}'");
        let open = format!(
            "select ledger.deposit({accounts}, 'EUR', 100); select ledger.assign({accounts}, 'ledger_app', {rate})"
        );
        run(&history.ledger.owner, &open).await;
        history.step().await;
        let mut ids = HashMap::new();
        for (place, line) in case.trim().lines().enumerate().skip(1) {
            let context = format!("line {place} of \"{}\"", case.lines().next().unwrap());
            let ledger = &history.ledger;
            match Vec::from_iter(line.split(' '))[..] {
                ["send", key, sender, recipient, amount, reference, expected] => {
                    let recipient = recipient.replace("0x", r"\x");
                    let arguments = format!(
                        "'{key}', '{sender}{number}', 'paris', '{recipient}', 'EUR', {amount}, '{reference}'"
                    );
                    let client = if way.contains("ledger.") { &ledger.app } else { &ledger.owner };
                    let counter =
                        "select last_value, is_called from tidewater_private.sends_id_seq";
                    let before = run(&ledger.owner, counter).await;
                    match (expected, try_send(client, &way.replace("{}", &arguments)).await) {
                        ("new", Ok(id)) => {
                            assert!(given.insert(id), "{context}: {id} again");
                            ids.insert((sender, key), id);
                        }
                        ("repeat", Ok(id)) => assert_eq!(id, ids[&(sender, key)], "{context}"),
                        ("conflict", Err(code)) if code == "23505" => {}
                        ("refused", Err(code)) if code == "23514" || code == "22023" => {}
                        ("shut", Err(code)) if code == "55000" => {
                            assert_eq!(run(&ledger.owner, counter).await, before, "{context}");
                        }
                        (_, result) => panic!("{context}: {result:?}"),
                    }
                }
                ["balance", account, amount] => {
                    let balance = ledger.balance(&format!("{account}{number}")).await;
                    assert_eq!(balance, format!("{amount}.00"), "{context}");
                }
                ["step"] => history.step().await,
                ["restart"] => history.restart().await,
                ["crash"] => history.crash_one_process().await,
                ["backup"] => history.dump(),
                ["restore"] => history.restore_dump().await,
                ["replay"] => history.replay().await,
                ["prune"] => history.prune().await,
                ["forget"] => {
                    run(&ledger.owner, "select setval('tidewater_private.sends_id_seq', 1, false)")
                        .await;
                }
                _ => panic!("{context} is unknown"),
            }
        }
    }
}

#[tokio::test]
async fn the_examples_pay_passes_every_case() {
    passes_every_case("select ledger.pay({}) as id", "null").await;
}

#[tokio::test]
async fn the_examples_pay_passes_every_case_under_a_rate_limit() {
    passes_every_case("select ledger.pay({}) as id", "1000000").await;
}

#[tokio::test]
async fn the_examples_set_passes_every_case_beside_another_sender() {
    let other = "tidewater.request(gen_random_uuid()::text, 'bob', 'paris', 'carol', 'EUR', 1)";
    let way = format!("select * from ledger.pay_many(array[{other}, tidewater.request({{}})])");
    passes_every_case(&way, "null").await;
}

#[tokio::test]
async fn the_owners_pay_passes_every_case() {
    passes_every_case("select tidewater.pay({}) as id", "null").await;
}

#[tokio::test]
async fn the_owners_set_passes_every_case() {
    passes_every_case("select * from tidewater.pay_many(array[tidewater.request({})])", "null")
        .await;
}
