//! The example ledger debits an account only for the login that has it when the debit commits.

use tidewater_postgres::{Login, tokio_postgres::Client};

use crate::fixture::{Ledger, assert_fails, pay, pay_many, request, run, try_run, wait_until};

const IS_WAITING: &str = "select count(*) > 0 from pg_locks where not granted";
const LEVELS: [&str; 3] = ["read committed", "repeatable read", "serializable"];

/// Every way in which an application sends from `sender`, with the key `key`.
fn ways(key: &str, sender: &str) -> [String; 5] {
    let own = || request(key, sender, "1");
    [
        pay(key, sender, "1"),
        format!("select ledger.notify('{key}', '{sender}', 'paris', 'carol', '')"),
        pay_many([own()]),
        pay_many([own(), request(format!("{key} too"), sender, "1")]),
        pay_many([request(key, "bob", "1"), own()]),
    ]
}

async fn sends_of(ledger: &Ledger, sender: &str) -> String {
    run(&ledger.owner, &format!("select count(*) from tidewater.sends where sender = '{sender}'"))
        .await
}

/// Runs `call` while `holder`'s open transaction keeps it waiting, and `change` meanwhile.
async fn change_while_waiting(
    ledger: &Ledger,
    (holder, hold): (&Client, &str),
    call: &str,
    change: &str,
) -> Result<String, String> {
    run(holder, &format!("begin; {hold}")).await;
    let meanwhile = async {
        wait_until(&ledger.owner, IS_WAITING).await;
        run(&ledger.owner, change).await;
        run(holder, "rollback").await;
    };
    let result = tokio::join!(try_run(&ledger.app, call), meanwhile).0;
    run(&ledger.app, "rollback").await;
    result
}

#[tokio::test]
async fn a_call_that_waits_pays_nothing_from_an_account_that_is_opened_meanwhile() {
    let ledger = Ledger::start().await;
    let holder = ledger.connect(Login::App).await;
    let call = pay_many([request("held", "alice", "1"), request("theirs", "dave", "5000")]);
    let open =
        "select ledger.deposit('{dave}', 'EUR', 5000); select ledger.assign('{dave}', 'other')";
    let hold = pay("held", "alice", "1");
    let results = change_while_waiting(&ledger, (&holder, &hold), &call, open).await.unwrap();
    assert!(results.ends_with("||\n2||22023|there is no open account 'dave'"), "{results}");
    assert_eq!(sends_of(&ledger, "dave").await, "0");
}

#[tokio::test]
async fn a_call_that_waits_pays_nothing_from_an_account_that_is_taken_away_or_closed_meanwhile() {
    let ledger = Ledger::start().await;
    let holder = ledger.connect(Login::Owner).await;
    run(&ledger.owner, &pay("first", "alice", "1").replace("ledger.", "tidewater.")).await;
    let mut key = 0;
    for level in LEVELS {
        for (change, error) in
            [("login = 'other'", "permission denied"), ("closed = true", "no open account")]
        {
            for (way, rate, is_key_held) in (0..5)
                .flat_map(|it| [(it, "null", true), (it, "null", false), (it, "1000000", true)])
            {
                key += 1;
                let hold = match is_key_held {
                    true => format!(
                        "insert into tidewater_private.sends (key, sender, destination, recipient, reference)
                         values ('{key}', 'alice', 'paris', 'carol', '')"
                    ),
                    // A notice does not wait for the totals.
                    false if way == 1 => continue,
                    false => "select from ledger_private.totals for update".into(),
                };
                let alice = |set| {
                    format!("update ledger_private.accounts set {set} where address = 'alice'")
                };
                let reset = format!("login = 'ledger_app', closed = false, bytes_per_s = {rate}");
                run(&ledger.owner, &alice(&*reset)).await;
                let send = &ways(&key.to_string(), "alice")[way];
                let call = format!("begin isolation level {level}; {send}; commit");
                let result =
                    change_while_waiting(&ledger, (&holder, &hold), &call, &alice(change)).await;
                let (Ok(answer) | Err(answer)) = result;
                let error = if level == LEVELS[0] { error } else { "could not serialize" };
                assert!(answer.contains(error), "{call}, {change}: {answer}");
                assert_eq!(sends_of(&ledger, "alice").await, "1", "{call}, {change}");
            }
        }
    }
}

#[tokio::test]
async fn an_old_snapshot_pays_nothing_from_an_account_that_has_been_taken_away() {
    let ledger = Ledger::start().await;
    for level in &LEVELS[1..] {
        for send in ways("late", "alice") {
            run(&ledger.owner, "select ledger.assign('{alice}', 'ledger_app', null)").await;
            run(&ledger.app, &format!("begin isolation level {level}; table tidewater.ledgers"))
                .await;
            // The first of these is a change that no payment waits for.
            run(&ledger.owner, "select ledger.assign('{alice}', 'ledger_app', 999999)").await;
            run(&ledger.owner, "select ledger.assign('{alice}', 'other', null)").await;
            assert_fails(&ledger.app, &send, "could not serialize").await;
            run(&ledger.app, "rollback").await;
        }
    }
}

#[tokio::test]
async fn an_account_changes_hands_only_after_its_open_payments_have_ended() {
    let ledger = Ledger::start().await;
    run(&ledger.owner, "set lock_timeout = '1ms'").await;
    for send in ways("open", "alice") {
        run(&ledger.app, &format!("begin; {send}")).await;
        assert_fails(&ledger.owner, "select ledger.assign('{alice}', 'other')", "lock timeout")
            .await;
        run(&ledger.app, "rollback").await;
    }
}

#[tokio::test]
async fn new_sends_cannot_keep_the_owner_from_closing_an_account() {
    let ledger = Ledger::start().await;
    let (holder, watcher) = (ledger.connect(Login::App).await, ledger.connect(Login::Owner).await);
    run(&holder, &format!("begin; {}", ways("open", "alice")[1])).await;
    let close = "update ledger_private.accounts set closed = true where address = 'alice'";
    let meanwhile = async {
        wait_until(&watcher, IS_WAITING).await;
        for send in ways("new", "alice") {
            assert_fails(&ledger.app, &send, "is being closed or assigned").await;
        }
        run(&ledger.app, &pay("another account", "bob", "1")).await;
        run(&holder, "commit").await;
    };
    tokio::join!(run(&ledger.owner, close), meanwhile);
    assert_eq!(sends_of(&ledger, "alice").await, "1");
}
