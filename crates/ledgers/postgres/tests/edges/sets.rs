//! `pay_many`: each row of a set is paid once, or fails alone.

use rand::seq::SliceRandom;
use tidewater_postgres::Login;

use crate::fixture::{Ledger, assert_fails, pay, pay_many, references, request, run, try_run};
use crate::logins::mallory;

/// One column of a set's results.
fn column(results: &str, index: usize) -> Vec<&str> {
    results.lines().map(|row| row.split('|').nth(index).unwrap()).collect()
}

#[tokio::test]
async fn a_bad_row_fails_alone_with_the_error_of_a_single_send() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("used", "alice", "1")).await;
    let bad = [
        "'k', 'alice', 'paris', 'c', 'EUR', 0.001",
        "'k', 'alice', 'paris', 'c', 'EUR', 'NaN'",
        "'k', 'alice', 'paris', 'c', 'EUR', 1e131071",
        "'k', 'alice', 'rome', 'c', 'EUR', 1",
        "'k', 'alice', 'paris', 'c', 'XXX', 1",
        r"'k', 'alice', 'paris', '\xno', 'EUR', 1",
        "'k', 'alice', 'paris', 'c', 'EUR', 1, '', '-infinity'",
        "null, 'alice', 'paris', 'c', 'EUR', 1",
        "'k', null, 'paris', 'c', 'EUR', 1",
        "repeat('k', 9000), 'alice', 'paris', 'c', 'EUR', 1",
        "'used', 'alice', 'paris', 'c', 'EUR', 2",
        "'k', 'nobody', 'paris', 'c', 'EUR', 1",
        "'k', 'bob', 'paris', 'c', 'EUR', 1001",
    ];
    let rows = bad.iter().enumerate().flat_map(|(place, arguments)| {
        [format!("tidewater.request({arguments})"), request(99 - place, "alice", "1")]
    });
    let results = run(&ledger.app, &pay_many(rows)).await;
    for (place, arguments) in bad.iter().enumerate() {
        let single = ledger.app.simple_query(&format!("select ledger.pay({arguments})")).await;
        let error = single.unwrap_err().as_db_error().unwrap().clone();
        let expected = format!("{}||{}|{}", 2 * place + 1, error.code().code(), error.message());
        assert_eq!(results.lines().nth(2 * place).unwrap(), expected);
    }
    let good = Vec::from_iter((0..bad.len()).map(|place| (99 - place).to_string()));
    assert_eq!(references(&ledger.agent.take(99).await)[1..], good);
    assert_eq!(ledger.balance("alice").await, "986.00");
    assert_eq!(ledger.balance("bob").await, "1000.00");
    assert_eq!(run(&ledger.app, "select * from ledger.pay_many('{}')").await, "");
    assert_fails(&ledger.app, "select ledger.pay_many(null)", "must be a list").await;
}

#[tokio::test]
async fn repeating_a_set_or_a_part_of_one_pays_nobody_twice() {
    let mut ledger = Ledger::start().await;
    let set = |rows: &[(&str, &str)]| pay_many(rows.iter().map(|it| request(it.0, "alice", it.1)));
    let rows = [("c", "600"), ("b", "600"), ("c", "600"), ("b", "600"), ("a", "300"), ("a", "1")];
    let first = run(&ledger.app, &set(&rows)).await;
    assert_eq!(column(&first, 1), ["1", "", "1", "", "5", ""]);
    assert_eq!(column(&first, 2), ["", "23514", "", "23514", "", "23505"]);
    for level in ["read committed", "repeatable read", "serializable"] {
        run(&ledger.app, &format!("set default_transaction_isolation = '{level}'")).await;
        assert_eq!(column(&run(&ledger.app, &set(&rows)).await, 1), column(&first, 1));
    }
    assert_eq!(run(&ledger.app, &pay("a", "alice", "300")).await, "5");
    assert_eq!(ledger.balance("alice").await, "100.00");

    run(&ledger.owner, "select ledger.deposit('{alice}', 'EUR', 5000)").await;
    assert_eq!(column(&run(&ledger.app, &set(&rows[..4])).await, 2), [""; 4]);
    assert_eq!(references(&ledger.agent.take(9).await), ["c", "a", "b"]);
    assert_eq!(ledger.balance("alice").await, "4500.00");

    let expiring = request("e", "bob", "1").replace(')', ", '2030-01-01Z')");
    run(&ledger.app, &pay_many([expiring])).await;
    assert_eq!(ledger.agent.take(9).await[0].expires_ms, 1_893_456_000_000);
}

#[tokio::test]
async fn a_set_with_random_keys_is_paid_once_or_not_at_all_in_any_form_of_call() {
    let mut ledger = Ledger::start().await;
    let call = "ledger.pay_many(array(
        select tidewater.request(gen_random_uuid()::text, 'alice', 'paris', 'carol', 'EUR', 1)))";
    let mut paid = 0;
    for statement in [
        format!("select * from {call}"),
        format!("select {call}"),
        format!("select ({call}).*"),
        format!("select ({call}).id, ({call}).error"),
        format!("select (r).* from (select {call} as r) s"),
    ] {
        let is_paid = try_run(&ledger.app, &statement).await.is_ok();
        assert_eq!(ledger.agent.take(9).await.len(), usize::from(is_paid), "{statement}");
        paid += u32::from(is_paid);
    }
    assert!(paid >= 3);
    assert_eq!(ledger.balance("alice").await, format!("{}.00", 1000 - paid));
}

#[tokio::test]
async fn a_row_that_the_owners_function_refuses_or_omits_leaves_no_debit() {
    let mut ledger = Ledger::start().await;
    let books = "create table public.debits (amount numeric);
        create or replace function tidewater_private.debit(payments tidewater_private.payment[])
        returns table (index integer, account text, refusal text) language sql as $$
            insert into public.debits select amount from unnest(payments);
            select index, sender, case amount when 2 then 'not today' end from unnest(payments) where amount <> 4 $$";
    run(&ledger.owner, books).await;
    let rows = ["1", "2", "4", "8"].map(|it| request(it, "alice", it));
    assert_eq!(column(&run(&ledger.app, &pay_many(rows)).await, 2), ["", "23514", "23514", ""]);
    assert_eq!(run(&ledger.owner, "select sum(amount) from public.debits").await, "9.00");
    assert_eq!(references(&ledger.agent.take(9).await), ["1", "8"]);
}

#[tokio::test]
async fn a_set_obeys_logins_rate_limits_and_unposted_debits_row_by_row() {
    let ledger = Ledger::start().await;
    let mallory = mallory(&ledger).await;
    run(&ledger.owner, "select ledger.assign('{bob}', 'mallory', 1)").await;
    let rows = [("a", "alice"), ("b", "bob"), ("c", "bob")].map(|it| request(it.0, it.1, "1"));
    let results = run(&mallory, &format!("begin; {}", pay_many(rows))).await;
    assert_eq!(column(&results, 2), ["42501", "", "53400"]);
    // That open transaction does not hold her key.
    run(&ledger.app, &pay("a", "alice", "1")).await;

    let debit =
        "select tidewater_private.give_opening_balances('old', 'a', '{alice}', '{EUR}', '{-5000}')";
    run(&ledger.owner, debit).await;
    run(&ledger.owner, "select ledger.deposit('{dora}', 'EUR', 1)").await;
    let rows = [("a", "alice"), ("b", "alice"), ("c", "dora")].map(|it| request(it.0, it.1, "1"));
    assert_eq!(column(&run(&ledger.app, &pay_many(rows)).await, 2), ["", "55000", ""]);
    assert_fails(&ledger.app, &pay("b", "alice", "1"), "debit is unposted").await;
}

#[tokio::test]
async fn concurrent_sets_in_any_order_neither_deadlock_nor_pay_twice() {
    let ledger = Ledger::start().await;
    let accounts = "select ledger.deposit('{0,1,2,3,4,5}', 'EUR', 1000);
                    select ledger.assign('{1,4}', 'ledger_app', 1000000)";
    run(&ledger.owner, accounts).await;
    let payer = async |number: usize| {
        let client = ledger.connect(Login::App).await;
        for round in 0..20 {
            // Pairs of payers share their keys, and one row in seven is an overdraft.
            let mut rows = Vec::from_iter((0..42).map(|it| {
                let key = format!("{}-{round}-{it}", number / 2);
                request(key, &(it % 6).to_string(), if it % 7 == 0 { "5000" } else { "1" })
            }));
            rows.shuffle(&mut rand::rng());
            let results = run(&client, &pay_many(rows)).await;
            assert_eq!(column(&results, 2).concat(), "23514".repeat(6));
        }
    };
    futures::future::join_all((0..6).map(payer)).await;
    for account in 0..6 {
        assert_eq!(ledger.balance(&account.to_string()).await, "640.00");
    }
}

#[tokio::test]
async fn the_rows_that_an_account_cannot_pay_are_found_in_a_few_debits() {
    let ledger = Ledger::start().await;
    let counting = "create sequence public.writes;
        create function hook() returns trigger language plpgsql as $$
            begin perform nextval('public.writes'); return null; end $$;
        create trigger hook before insert or update on ledger_private.totals execute function hook()";
    run(&ledger.owner, counting).await;
    let set = "select count(id), max(index) filter (where id is not null), min(error_code), max(error_code)
        from ledger.pay_many(array(
            select tidewater.request(n::text, 'alice', 'paris', 'c', 'EUR', case n % 10 when 0 then 5000 else 1 end)
            from generate_series(1, 2000) n))";
    assert_eq!(run(&ledger.app, set).await, "1000|1111|23514|23514");
    assert_eq!(ledger.balance("alice").await, "0.00");
    assert_eq!(run(&ledger.owner, "select last_value < 30 from public.writes").await, "t");
}

#[tokio::test]
async fn a_set_of_many_senders_is_debited_in_one_statement_and_overdraws_none() {
    let ledger = Ledger::start().await;
    let books = "select ledger.deposit(array(select generate_series(1, 20)::text), 'EUR', 10);
        create sequence public.writes;
        create function hook() returns trigger language plpgsql as $$
            begin perform nextval('public.writes'); return null; end $$";
    run(&ledger.owner, books).await;
    let set = |round: u32, euros: &str| {
        format!(
            "select count(id), min(error) from ledger.pay_many(array(
                 select tidewater.request('{round}-' || n, (1 + n % 20)::text, 'paris', 'c', 'EUR', {euros})
                 from generate_series(0, 39) n))"
        )
    };
    assert_eq!(run(&ledger.app, &set(1, "1")).await, "40|");
    let count =
        "create trigger hook before update on ledger_private.totals execute function hook()";
    run(&ledger.owner, count).await;
    assert_eq!(run(&ledger.app, &set(2, "1")).await, "40|");
    assert_eq!(run(&ledger.owner, "select nextval('public.writes')").await, "2");

    // Both of these accounts need more than was summed, and only one has it.
    run(&ledger.owner, "select ledger.deposit('{1}', 'EUR', 2)").await;
    let results = run(&ledger.app, &set(3, "case when n % 20 < 2 then 4 else 1 end")).await;
    assert_eq!(results, "39|'2' has 2 EUR, and cannot pay 4");
    for (account, balance) in [("1", "0.00"), ("2", "2.00"), ("20", "4.00")] {
        assert_eq!(ledger.balance(account).await, balance);
    }
    run(&ledger.owner, "update ledger_private.accounts set closed = true where address = '9'")
        .await;
    assert_eq!(run(&ledger.app, &set(4, "1")).await, "36|'1' has 0 EUR, and cannot pay 1");
}

#[tokio::test]
async fn the_key_of_a_failed_row_goes_to_a_later_row_as_it_would_among_single_payments() {
    let mut ledger = Ledger::start().await;
    let rows = [
        ("a", "1001"),
        ("a", "0.001"),
        ("a", "2000"),
        ("a", "600"),
        ("a", "600"),
        ("b", "700"),
        ("c", "400"),
        ("c", "1"),
    ];
    let results =
        run(&ledger.app, &pay_many(rows.map(|(key, euros)| request(key, "alice", euros)))).await;
    assert_eq!(column(&results, 1), ["", "", "", "4", "4", "", "7", ""]);
    assert_eq!(column(&results, 2), ["23514", "22023", "23514", "", "", "23514", "", "23505"]);
    assert_eq!(references(&ledger.agent.take(9).await), ["a", "c"]);
    assert_eq!(ledger.balance("alice").await, "0.00");
}

/// A row of alice's in any asset. Its reference is its asset and amount.
fn row_in(key: &str, asset: &str, amount: u32) -> String {
    format!(
        "tidewater.request('{key}', 'alice', 'paris', 'c', '{asset}', {amount}, '{asset}{amount}')"
    )
}

#[tokio::test]
async fn the_key_of_a_failed_row_goes_to_a_later_row_of_any_asset() {
    let mut ledger = Ledger::start().await;
    run(&ledger.owner, "select ledger.deposit('{alice}', 'JPY', 1000)").await;
    let rows = [
        ("a", "JPY", 2000),
        ("a", "EUR", 2000),
        ("a", "XXX", 1),
        ("a", "EUR", 600),
        ("a", "JPY", 1),
        ("b", "EUR", 500),
        ("b", "JPY", 700),
        ("b", "EUR", 1),
        ("c", "JPY", 400),
        ("c", "EUR", 400),
        ("d", "EUR", 2),
    ];
    let set = pay_many(rows.map(|(key, asset, amount)| row_in(key, asset, amount)));
    let results = run(&ledger.app, &set).await;
    assert_eq!(column(&results, 1), ["", "", "", "4", "", "", "7", "", "", "10", ""]);
    let errors =
        ["23514", "23514", "22023", "", "23505", "23514", "", "23505", "23514", "", "23514"];
    assert_eq!(column(&results, 2), errors);
    assert_eq!(references(&ledger.agent.take(9).await), ["EUR600", "JPY700", "EUR400"]);
    assert_eq!(ledger.balance("alice").await, "0.00");
    assert_eq!(column(&run(&ledger.app, &set).await, 1), column(&results, 1));
}

/// The owner's function locks one row for each asset, and holds it for a moment.
#[tokio::test]
async fn sets_whose_keys_go_to_other_assets_do_not_deadlock() {
    let ledger = Ledger::start().await;
    let books = "create table public.paid as select unnest('{EUR,JPY}'::text[]) as asset, 0 as count;
        create or replace function tidewater_private.debit(payments tidewater_private.payment[])
        returns table (index integer, account text, refusal text) language sql as $$
            select from public.paid where asset in (select asset from unnest(payments)) order by asset for update;
            update public.paid p set count = count + (select count(*) from unnest(payments) where asset = p.asset)
            where asset in (select asset from unnest(payments));
            select pg_sleep(0.002);
            select index, sender, case when amount > 1 then 'too much' end from unnest(payments) $$";
    run(&ledger.owner, books).await;
    let caller = async |[first, second]: [&str; 2]| {
        let client = ledger.connect(Login::App).await;
        for round in 0..20 {
            let [a, b] = ["a", "b"].map(|it| format!("{first}-{round}-{it}"));
            let rows = [row_in(&a, first, 1), row_in(&b, first, 2), row_in(&b, second, 1)];
            assert_eq!(column(&run(&client, &pay_many(rows)).await, 2), ["", "23514", ""]);
        }
    };
    tokio::join!(caller(["EUR", "JPY"]), caller(["JPY", "EUR"]));
    assert_eq!(run(&ledger.owner, "select count from public.paid").await, "40\n40");
}

#[tokio::test]
async fn sets_whose_rows_take_over_keys_do_not_deadlock() {
    let ledger = Ledger::start().await;
    let caller = async |name: &str, senders: [&str; 2]| {
        let client = ledger.connect(Login::App).await;
        for round in 0..100 {
            let key = format!("{name}-{round}");
            let rows = [(senders[0], "5000"), (senders[1], "1"), (senders[0], "1")];
            run(&client, &pay_many(rows.map(|(sender, euros)| request(&key, sender, euros)))).await;
        }
    };
    tokio::join!(caller("one", ["alice", "bob"]), caller("other", ["bob", "alice"]));
    assert_eq!([ledger.balance("alice").await, ledger.balance("bob").await], ["800.00"; 2]);
}

#[tokio::test]
async fn an_error_of_the_owners_account_stops_a_new_row_and_no_repeat() {
    let ledger = Ledger::start().await;
    let id = run(&ledger.app, &pay("old", "alice", "1")).await;
    let account = "create or replace function tidewater_private.account(address text) returns text
                   language plpgsql stable as $$ begin
                       if address = 'alice' then raise 'the address is blocked'; end if;
                       return address;
                   end $$";
    run(&ledger.owner, account).await;
    let rows = [("old", "alice"), ("new", "alice"), ("new", "bob")];
    let set = pay_many(rows.map(|(key, sender)| request(key, sender, "1")));
    assert_eq!(
        run(&ledger.app, &set).await,
        format!("1|{id}||\n2||P0001|the address is blocked\n3|4||")
    );
    assert_eq!(ledger.balance("alice").await, "999.00");
}
