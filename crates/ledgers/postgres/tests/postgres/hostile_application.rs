//! What an application with the least privileges cannot do: mint, forge, or hold up a lane.

use std::process::Stdio;

use serde_json::{Value, json};
use tidewater_connector::api::{CommitRequest, LogPrefix, Record, Returned};
use tidewater_postgres::{Database, Login, ServerPrograms, tokio_postgres::Client};

use crate::fixture::{
    Ledger, applying, assert_fails, pay, references, run, taking, transfer, try_run, wait_until,
};

#[tokio::test]
async fn an_application_can_neither_mint_nor_change_a_message_or_an_outcome() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("real", "alice", "1")).await;
    for attack in [
        "select tidewater.pay('k', 'alice', 'paris', 'carol', 'EUR', 5)",
        "select ledger.deposit('{alice}', 'EUR', 5)",
        "select ledger.assign('{alice}', 'tidewater_app', null)",
        "insert into ledger.entries (debit, credit, asset, amount) values ('x', 'alice', 'EUR', 5)",
        "update ledger.accounts set closed = true",
        "insert into tidewater.outcomes (send, step, status) values (1, 1, 'refused')",
        "delete from tidewater.received",
        "update tidewater.assets set decimals = 9",
        "update tidewater_private.sends set amount = 5",
        "select tidewater_private.open(1, 'london')",
        "select * from tidewater_private.lease",
        "select; lock tidewater.outcomes",
        "select from ledger.accounts for update",
        "set role tidewater_agent",
        "select pg_advisory_lock(1)",
        "select pg_try_advisory_xact_lock_shared(1, 2)",
        "create temp table sends (id int)",
        "create rule r as on insert to tidewater_private.queue do nothing",
        "create rule r as on insert to pg_class do nothing",
    ] {
        // PostgreSQL finds that it cannot change or lock a union before it checks privileges.
        let error = try_run(&ledger.app, attack).await.expect_err(attack);
        let reasons = ["permission denied", " view \"", "not allowed with UNION"];
        assert!(reasons.iter().any(|it| error.contains(it)), "{attack}: {error}");
    }
    let writes = "select count(*) from information_schema.role_table_grants
                  where grantee <> 'ledger_owner' and privilege_type <> 'SELECT' and table_schema ~ '^(tidewater|ledger)'";
    assert_eq!(run(&ledger.owner, writes).await, "0");
    assert_eq!(references(&ledger.agent.take(9).await), ["real"]);

    // These lists are complete, so that a migration cannot expose a function by accident.
    let functions = |condition: &str| {
        format!(
            "select string_agg(proname, ' ' order by proname) from pg_proc
             where pronamespace::regnamespace::text ~ '^(tidewater|ledger)' and {condition}"
        )
    };
    for (role, expected) in [
        ("public", ""),
        ("tidewater_app", "flush newest_step notify outcomes_after pay pay_many received_after"),
        ("tidewater_sender", "flush newest_step outcomes_after pay pay_many received_after"),
        (
            "tidewater_agent",
            "close_gate commit confirm decimals describe end_blocking_sessions has_lease load open open_gate poll
             replay replication replication_as_owner require_standby schema_version",
        ),
    ] {
        let public = "check_isolation find_account request";
        let mut expected = Vec::from_iter(public.split(' ').chain(expected.split_whitespace()));
        expected.sort_unstable();
        let may_call = functions(&format!("has_function_privilege('{role}', oid, 'execute')"));
        assert_eq!(run(&ledger.owner, &may_call).await, expected.join(" "), "{role}");
    }
    let unsafe_path =
        "prosecdef and coalesce(proconfig[1], '') <> 'search_path=pg_catalog, pg_temp'";
    assert_eq!(run(&ledger.owner, &functions(unsafe_path)).await, "");
}

#[tokio::test]
async fn concurrent_payments_cannot_overdraw_an_account_at_any_isolation_level() {
    let ledger = Ledger::start().await;
    let payer = async |number: usize| {
        let client = ledger.connect(Login::App).await;
        let level = ["read committed", "repeatable read", "serializable"][number % 3];
        run(&client, &format!("set default_transaction_isolation = '{level}'")).await;
        for attempt in 0..20 {
            let _ = try_run(&client, &pay(format!("{number}-{attempt}"), "alice", "30")).await;
        }
    };
    futures::future::join_all((0..9).map(payer)).await;
    assert_eq!(ledger.balance("alice").await, "10.00");
    assert_eq!(run(&ledger.app, "select sum(amount) from tidewater.sends").await, "990.00");
}

#[tokio::test]
async fn row_locks_open_transactions_and_pg_dump_hold_up_no_step() {
    let mut ledger = Ledger::start().await;
    run(
        &ledger.owner,
        "select ledger.deposit(array(select g::text from generate_series(1, 20000) g), 'EUR', 1)",
    )
    .await;
    // Nothing reads the dump, so it stays in its transaction with a lock on every table.
    let mut dump = tokio::process::Command::new(ServerPrograms::find().unwrap().path("pg_dump"));
    // The schema alone would fill the pipe before the first table is copied.
    dump.arg("--data-only");
    dump.arg(ledger.server.url(Login::Owner)).stdout(Stdio::piped()).kill_on_drop(true);
    let _dump = dump.spawn().unwrap();
    let is_dumping =
        "select exists (select from pg_stat_activity where query like 'COPY ledger_private%')";
    wait_until(&ledger.owner, is_dumping).await;

    let holder = ledger.connect(Login::App).await;
    run(&holder, "listen tidewater").await;
    let reads = "select from tidewater.sends, tidewater.received, ledger.balances";
    run(&holder, &format!("begin; {}; {reads}", pay("open", "bob", "1"))).await;
    run(&ledger.owner, "begin; select from ledger_private.accounts for no key update").await;

    run(&ledger.app, &pay("passes", "alice", "1")).await;
    // The open payment holds the key of `bob`, and this locks every other account in full.
    run(&ledger.owner, "select from ledger_private.accounts for update skip locked").await;
    ledger.agent.open().await.unwrap();
    let credits = applying([transfer(0, "bob", 100), transfer(1, "alice", 100)]);
    assert_eq!(ledger.agent.step(credits).await.refusals, []);
    assert_eq!(references(&ledger.agent.step(taking(9)).await.sends), ["passes"]);
    assert_eq!(ledger.balance("alice").await, "1000.00");
    assert_eq!(ledger.balance("bob").await, "1001.00");
}

/// Makes step number `step`, which takes up to 100 sends, and returns how many pages it read.
async fn pages_read_by_step(agent: &Client, lease: u64, step: u64) -> u64 {
    let request = json!({
        "effects": [], "returned": [], "releases": {},
        "takes": [{ "destination": "paris", "max_sends": 100, "max_bytes": 1000 }],
    });
    let calls = format!(
        "tidewater_private.poll({lease}),
         tidewater_private.commit({lease}, {step}, '{request}', '{{}}', '{{}}', '{{}}')"
    );
    pages_read(agent, &calls).await
}

async fn pages_read(agent: &Client, calls: &str) -> u64 {
    let sql = format!("explain (analyze, buffers, format json) select {calls}");
    let plan: Value = serde_json::from_str(&run(agent, &sql).await).unwrap();
    plan[0]["Plan"]["Shared Hit Blocks"].as_u64().unwrap()
}

#[tokio::test]
async fn dead_rows_and_uncommitted_rows_add_no_work_to_a_step() {
    let ledger = Ledger::start().await;
    let notices = |prefix: &str, count: u32| {
        format!(
            "select count(id) from ledger.pay_many(array(
                 select tidewater.request('{prefix}' || g, 'alice', 'paris', 'carol', null, null)
                 from generate_series(1, {count}) g))"
        )
    };
    let (agent, mut step) = (ledger.connect(Login::Agent).await, ledger.agent.step);
    let mut next_step = async || {
        step += 1;
        pages_read_by_step(&agent, ledger.agent.lease, step).await
    };
    run(&ledger.app, &notices("early", 300)).await;
    let (_, _, full, idle) =
        (next_step().await, next_step().await, next_step().await, next_step().await);

    // The open transaction keeps every row that the steps delete from being vacuumed.
    let holder = ledger.connect(Login::App).await;
    run(&holder, &format!("begin isolation level repeatable read; {}", notices("open", 30_000)))
        .await;
    run(&ledger.app, &notices("backlog", 30_000)).await;
    for _ in 0..299 {
        next_step().await;
    }
    // The indexes have grown by a level or two, which each lookup pays for.
    let (later_full, later_idle) = (next_step().await, next_step().await);
    assert!(later_full < 2 * full, "{full} pages became {later_full}");
    assert!(later_idle < idle + 30, "{idle} pages became {later_idle}");
    assert_eq!(run(&ledger.owner, "select count(*) from tidewater_private.queue").await, "0");
}

#[tokio::test]
async fn a_long_reader_adds_no_work_to_the_deletion_of_records() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, "begin isolation level repeatable read; select from tidewater.sends").await;
    let record = |position| Record { log: 0, position, data: vec![0; 200].into() };
    let deletions = vec![LogPrefix { log: 0, before: 30_000 }];
    let records = (0..30_000).map(record).collect();
    ledger.agent.step(CommitRequest { records, deletions, ..Default::default() }).await;

    let (agent, lease) = (ledger.connect(Login::Agent).await, ledger.agent.lease);
    let request = json!({ "releases": {}, "deletions": [{ "log": 0, "before": 30_001 }] });
    let step = |step| {
        format!("tidewater_private.commit({lease}, {step}, '{request}', '{{}}', '{{}}', '{{}}')")
    };
    run(&agent, &format!("select {}", step(3))).await;
    let pages = pages_read(&agent, &step(4)).await;
    assert!(pages < 100, "{pages} pages");
}

#[tokio::test]
async fn a_confined_application_can_store_nothing_but_sends() {
    let ledger = Ledger::start().await;
    let mut allowed = Vec::new();
    for attack in [
        // `EXPLAIN` fires no event trigger.
        "explain analyze create temp table junk as select generate_series(1, 1000)",
        "explain analyze create table public.junk as select generate_series(1, 1000)",
        "select lo_from_bytea(0, 'junk')",
        "select lo_create(0)",
        "select lo_creat(-1)",
        "select pg_logical_emit_message(false, 'junk', repeat('x', 1000))",
        "select pg_logical_emit_message(false, 'junk', 'x'::bytea)",
    ] {
        let result = try_run(&ledger.app, attack).await;
        allowed
            .extend((!result.is_err_and(|it| it.contains("permission denied"))).then_some(attack));
    }
    assert_eq!(allowed, [""; 0]);
}

/// Connects as `mallory`, a second application, to which the owner has assigned the account `bob`.
async fn second_application(ledger: &Ledger) -> Client {
    let create = "create role mallory login password 'secret' in role tidewater_app;
                  select ledger.assign('{bob}', 'mallory')";
    run(&ledger.owner, create).await;
    let url = ledger.server.url(Login::App);
    let url = format!("postgresql://mallory:secret@{}", url.split_once('@').unwrap().1);
    Database::new(&url).unwrap().connect().await.unwrap()
}

#[tokio::test]
async fn an_application_can_neither_spend_nor_lock_the_account_of_another() {
    let mut ledger = Ledger::start().await;
    let mallory = second_application(&ledger).await;
    run(&mallory, "set role tidewater_app").await;
    let notice = "select ledger.notify('k', 'alice', 'paris', 'carol', 'in her name')";
    for attack in [&pay("k", "alice", "1000"), notice] {
        assert_fails(&mallory, attack, "not assigned to mallory").await;
    }
    assert_fails(&ledger.app, &pay("k", "bob", "1"), "not assigned to ledger_app").await;

    // A failed attempt in an open transaction holds neither her key nor her row of totals.
    run(&mallory, &format!("begin; {}; savepoint s", pay("own", "bob", "1"))).await;
    assert_fails(&mallory, &pay("k", "alice", "1"), "permission denied").await;
    run(&ledger.app, &pay("k", "alice", "1")).await;
    run(&mallory, "rollback to s; commit").await;
    assert_eq!(references(&ledger.agent.take(9).await), ["own", "k"]);
}

#[tokio::test]
async fn an_application_cannot_fill_a_lane_with_free_notices() {
    let ledger = Ledger::start().await;
    let mallory = second_application(&ledger).await;
    let notice =
        |key| format!("select ledger.notify('{key}', 'bob', 'paris', 'carol', repeat('x', 616))");
    let flood =
        "begin; select count(id), min(error) ~ 'over its rate limit' from ledger.pay_many(array(
        select tidewater.request('a' || g, 'bob', 'paris', 'carol', null, null, repeat('x', 616))
        from generate_series(1, 1001) g)); rollback";
    // Each notice costs 1,000 bytes, and a transaction may have 10 s of the account's rate.
    assert_eq!(run(&mallory, flood).await, "1000|t");
    run(&ledger.owner, "select ledger.assign('{bob}', 'mallory', 1)").await;
    run(&mallory, &notice("b")).await;
    assert_fails(&mallory, &notice("c"), "over its rate limit").await;
    // A repeat sends nothing, so it still returns its id.
    run(&mallory, &notice("b")).await;
    run(&ledger.app, &pay("k", "alice", "1")).await;
    assert_eq!(run(&ledger.app, "select count(*) from tidewater.sends").await, "2");
}

#[tokio::test]
async fn an_application_reads_only_its_own_payments_and_balances() {
    let mut ledger = Ledger::start().await;
    let mallory = second_application(&ledger).await;
    run(&ledger.app, &pay("secret", "alice", "1")).await;
    run(&mallory, &pay("own", "bob", "1")).await;
    let sends = ledger.agent.take(9).await;
    let returned = |send| Returned { send, reason: "over_cap".into(), detail: String::new() };
    let step = CommitRequest {
        returned: sends.iter().map(|it| returned(it.id)).collect(),
        ..applying([transfer(0, "alice", 1), transfer(1, "bob", 1), transfer(2, "nobody", 1)])
    };
    ledger.agent.step(step).await;
    for (view, column, own, all) in [
        ("tidewater.sends", "sender", "bob", "alice bob"),
        ("tidewater.outcomes", "send::text", "2", "1 2"),
        ("tidewater.received", "recipient", "bob", "alice bob nobody"),
        ("ledger.accounts", "address", "bob", "alice bob"),
        ("ledger.entries", "credit", "bob clearing:paris", "alice bob clearing:paris"),
        ("ledger.balances", "account", "bob", "alice bob"),
    ] {
        let read =
            format!("select string_agg(distinct {column}, ' ' order by {column}) from {view}");
        assert_eq!(run(&mallory, &read).await, own, "{view}");
        assert_eq!(run(&ledger.app, &read).await, all, "{view}");
        assert_eq!(run(&ledger.owner, &read).await, all, "{view}");
        // A condition that fails on a hidden row would show it in its error.
        let probe = format!(
            "select from {view} where case when {column} = 'alice' then {column}::int = 0 end"
        );
        run(&mallory, &probe).await;
        // So would the counts of a plan, if they differed from those for a value that no row has.
        let plan = async |value: &str| {
            let options = "analyze, buffers off, costs off, timing off, summary off";
            let sql = format!("explain ({options}) select from {view} where {column} = '{value}'");
            run(&mallory, &sql).await.replace(value, "")
        };
        assert_eq!(plan("alice").await, plan("alicf").await, "{view}");
    }
}
