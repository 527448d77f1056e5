//! A seeded search for a debit without permission, an id with two payments, and a repeat with another answer.
//!
//! In each round, applications send in every way and at every isolation level, while the owner gives accounts
//! away and the agent makes steps. A crash ends the round, and a restart, a failover or a restore follows.
//! The seed decides every choice, but not the order in which the server runs them.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use tidewater_postgres::{Database, Login, tokio_postgres::Client};
use tokio::time::sleep;

use crate::fixture::{run, try_run};
use crate::history::History;
use crate::standby;

const ROUNDS: u32 = 8;
const LOGINS: [&str; 2] = ["ledger_app", "other_app"];
const ACCOUNTS: [&str; 2] = ["alice", "bob"];
const LEVELS: [&str; 3] = ["read committed", "repeatable read", "serializable"];
/// Spellings of one address.
const RECIPIENTS: [&str; 3] = [r"\x4A6f", r"\x4a6F", "Jo"];
/// A refused account, a shut gate, a lost race, or a row whose key an earlier row has failed with.
const EXPECTED_ERRORS: [&str; 6] = ["42501", "22023", "55000", "40001", "40P01", "23514"];

/// The step that opens the gate is slow, and the calls that have begun meanwhile go on just after it.
const SET_UP: &str = "
    create role other_app login password 'secret' in role tidewater_app;
    insert into tidewater_private.trusted_logins values ('other_app');
    select ledger.deposit('{alice,bob}', 'EUR', 1e9);
    create function public.linger() returns trigger language plpgsql as $$ begin
        lock table tidewater_private.send_gate;
        perform pg_sleep(0.05);
        return null;
    exception when lock_not_available then
        return null;
    end $$;
    create trigger linger after update on tidewater_private.send_gate execute function public.linger()";

/// An account and one of its keys.
type Key = (&'static str, u32);

/// All that the applications were told.
#[derive(Default)]
struct Answers {
    /// The payment of every id, also if its transaction was lost.
    payments: HashMap<i64, Key>,
    /// The id of each send that was confirmed, and that no restore may have lost.
    confirmed: HashMap<Key, i64>,
    /// Keys are drawn around this one, which follows the confirmed ones.
    newest_key: u32,
    repeats: u32,
}

impl Answers {
    fn on_answer(&mut self, key: Key, id: i64) {
        let first = *self.payments.entry(id).or_insert(key);
        assert_eq!(first, key, "the id {id} has two payments");
    }

    fn on_confirmation(&mut self, key: Key, id: i64) {
        self.newest_key = self.newest_key.max(key.1);
        if let Some(first) = self.confirmed.insert(key, id) {
            assert_eq!(first, id, "a repeat of {key:?} has another id");
            self.repeats += 1;
        }
    }
}

/// Sends until the connection is lost. `schema` has the functions that this login calls.
async fn send(client: Client, schema: &str, mut rng: StdRng, answers: &RefCell<Answers>) {
    while !client.is_closed() {
        let (is_set, is_pipelined) = (rng.random_bool(0.6), rng.random_bool(0.3));
        let newest = answers.borrow().newest_key;
        let keys = Vec::from_iter((0..if is_set { rng.random_range(1..6) } else { 1 }).map(|_| {
            let least = if rng.random_bool(0.2) { 0 } else { newest.saturating_sub(2) };
            (*ACCOUNTS.choose(&mut rng).unwrap(), rng.random_range(least..newest + 3))
        }));
        let rows = Vec::from_iter(keys.iter().map(|(account, key)| {
            let recipient = RECIPIENTS.choose(&mut rng).unwrap();
            format!("('{key}', '{account}', 'paris', '{recipient}', 'EUR', 1)")
        }));
        let call = match is_set {
            true => format!(
                "select id, error_code from {schema}.pay_many(array[tidewater.request{}])",
                rows.join(", tidewater.request")
            ),
            false => format!("select {schema}.pay{}, null::text", rows[0]),
        };
        let begin = format!(
            "begin isolation level {}; set local synchronous_commit = {}; select",
            LEVELS.choose(&mut rng).unwrap(),
            !is_pipelined
        );
        let pauses = [(); 2].map(|()| Duration::from_millis(rng.random_range(0..5)));
        let check = |code: &str| assert!(EXPECTED_ERRORS.contains(&code), "{call}: {code}");
        let transaction = async {
            client.batch_execute(&begin).await?;
            sleep(pauses[0]).await;
            let mut ids = Vec::new();
            for (key, row) in keys.iter().zip(client.query_typed(&call, &[]).await?) {
                row.get::<_, Option<&str>>(1).map(check);
                ids.extend(row.get::<_, Option<i64>>(0).map(|id| (*key, id)));
            }
            ids.iter().for_each(|(key, id)| answers.borrow_mut().on_answer(*key, *id));
            sleep(pauses[1]).await;
            client.batch_execute("commit").await.map(|()| ids)
        };
        match transaction.await {
            Ok(_) if is_pipelined => {}
            Ok(ids) => ids.iter().for_each(|it| answers.borrow_mut().on_confirmation(it.0, it.1)),
            Err(error) => {
                error.code().map(|it| it.code()).filter(|it| !it.starts_with("57")).map(check);
                _ = client.batch_execute("rollback").await;
            }
        }
    }
}

/// Assigns, closes and deletes accounts. No send may commit for a login while an account is not open to it.
async fn change_accounts(owner: &Client, rng: &mut StdRng) {
    // By account and login, its number of sends when it lost the account.
    let mut frozen = HashMap::new();
    let mut changes = Vec::from_iter((0..16).map(|_| {
        (*ACCOUNTS.choose(rng).unwrap(), *LOGINS.choose(rng).unwrap(), rng.random_range(0..5))
    }));
    changes.extend([(ACCOUNTS[0], LOGINS[0], 2), (ACCOUNTS[1], LOGINS[1], 2)]);
    for (account, login, kind) in changes {
        let change = match kind {
            0 => format!("delete from ledger_private.accounts where address = '{account}'"),
            _ => format!(
                "insert into ledger_private.accounts values ('{account}', {}, '{login}') on conflict (address)
                 do update set closed = excluded.closed, login = excluded.login",
                kind == 1
            ),
        };
        while let Err(error) = try_run(owner, &format!("begin; {change}")).await {
            assert!(error.contains("deadlock"), "{error}");
            run(owner, "rollback").await;
        }
        for other in LOGINS {
            let count = format!(
                "select count(*) from tidewater_private.sends where sender = '{account}' and login = '{other}'"
            );
            let count = run(owner, &count).await;
            if let Some(before) = frozen.remove(&(account, other)) {
                assert_eq!(count, before, "{other} has paid from {account} without permission");
            }
            if kind < 2 || other != login {
                frozen.insert((account, other), count);
            }
        }
        run(owner, "commit").await;
        sleep(Duration::from_millis(rng.random_range(0..15))).await;
    }
}

/// Lets everybody work, and then crashes the server under the applications.
async fn play_round(history: &mut History, rng: &mut StdRng, answers: &RefCell<Answers>) {
    let (ledger, mut senders) = (&history.ledger, Vec::new());
    let address = ledger.server.url(Login::App).split_once('@').unwrap().1.to_owned();
    let other = Database::new(&format!("postgresql://other_app:secret@{address}")).unwrap();
    for (client, schema) in [
        (ledger.connect(Login::App).await, "ledger"),
        (ledger.connect(Login::App).await, "ledger"),
        (other.connect().await.unwrap(), "ledger"),
        (ledger.connect(Login::Owner).await, "tidewater"),
    ] {
        senders.push(send(client, schema, StdRng::from_rng(rng), answers));
    }
    let (owner, is_over) = (ledger.connect(Login::Owner).await, Cell::new(false));
    let others = async {
        history.replay().await;
        history.step().await;
        let steps = async {
            while !is_over.get() {
                history.step().await;
                sleep(Duration::from_millis(50)).await;
            }
        };
        let changes = async {
            change_accounts(&owner, rng).await;
            is_over.set(true);
        };
        tokio::join!(steps, changes);
        // These sends still wait, so a restore loses them.
        let enough = answers.borrow().confirmed.len() + 10;
        while answers.borrow().confirmed.len() < enough {
            sleep(Duration::from_millis(5)).await;
        }
        history.ledger.process = None;
    };
    tokio::join!(join_all(senders), others);
}

async fn search(seed: u64) {
    let (mut rng, answers) = (StdRng::seed_from_u64(seed), RefCell::<Answers>::default());
    let mut history = History::start().await;
    run(&history.ledger.owner, SET_UP).await;
    history.dump();
    let mut faults = Vec::from_iter((0..ROUNDS).map(|round| (round, round % 4)));
    faults.shuffle(&mut rng);
    for (round, fault) in faults {
        let folder = history.ledger.directory.path().join(round.to_string());
        let mut second = None;
        if fault == 0 {
            history.ledger.process.take().unwrap().stop();
            let server = standby::create(&history.ledger.server, &folder);
            second = Some((server.start().unwrap(), server));
            history.restart().await;
        }
        play_round(&mut history, &mut rng, &answers).await;
        if let Some((process, server)) = second {
            standby::promote(&server);
            (history.ledger.process, history.ledger.server) = (Some(process), server);
            history.connect().await;
            continue;
        }
        history.restart().await;
        if fault == 1 {
            history.prune().await;
            history.dump();
        } else {
            history.restore_dump().await;
            let sends = history.journal.iter().flat_map(|it| &it.recorded_sends);
            let taken = HashSet::<_>::from_iter(sends.map(|it| it.id as i64));
            answers.borrow_mut().confirmed.retain(|_, id| taken.contains(id));
        }
    }
    history.replay().await;
    history.step().await;

    let sends = Vec::from_iter(history.journal.iter().flat_map(|it| &it.recorded_sends));
    let keys = HashSet::<_>::from_iter(sends.iter().map(|it| (&it.sender[..], &it.key[..])));
    let ids = HashSet::<_>::from_iter(sends.iter().map(|it| it.id as i64));
    assert_eq!((keys.len(), ids.len()), (sends.len(), sends.len()), "a send has left twice");
    let debited = "select sum(debited)::bigint from ledger_private.totals";
    assert_eq!(run(&history.ledger.owner, debited).await, sends.len().to_string());
    let answers = answers.borrow();
    assert!(answers.confirmed.values().all(|id| ids.contains(id)), "a confirmed send was lost");
    assert!(answers.repeats > 0);
}

/// `TIDEWATER_SEED` chooses another seed.
#[tokio::test]
async fn no_history_has_a_debit_without_permission_an_id_with_two_payments_or_a_changed_answer() {
    search(std::env::var("TIDEWATER_SEED").map_or(1, |it| it.parse().unwrap())).await;
}
