//! The owner's function: batches, refusals, and passing failures.

use std::ops::Range;
use std::time::Duration;

use tidewater_connector::api::{
    AssetInfo, CommitRequest, ConnectorError, Effect, EffectKind, RefusalReason, Returned,
    StepResult,
};
use tidewater_postgres::{Login, PostgresConnector, prune};

use crate::fixture::{Ledger, applying, pay, pay_many, request, run, transfer, wait_until};

fn refusals(result: &StepResult) -> Vec<(u32, RefusalReason)> {
    result.refusals.iter().map(|it| (it.index, it.reason())).collect()
}

#[track_caller]
fn assert_held(result: Result<StepResult, ConnectorError>, expected: &str) {
    assert!(
        matches!(&result, Err(ConnectorError::Held { lane, conflict: None, message }) if lane == "paris" && message.contains(expected)),
        "{result:?}"
    );
}

/// Runs the PL/pgSQL `statements` before each insert into the example ledger's entries.
async fn before_each_entry(ledger: &Ledger, statements: &str) {
    let sql = format!(
        "create function hook() returns trigger language plpgsql as $$ begin {statements}; return new; end $$;
         create trigger hook before insert on ledger_private.entries for each row execute function hook()"
    );
    run(&ledger.owner, &sql).await;
}

#[tokio::test]
async fn each_effect_of_a_batch_is_applied_or_refused_with_its_reason() {
    let mut ledger = Ledger::start().await;
    run(&ledger.owner, "update ledger_private.accounts set closed = true where address = 'bob'")
        .await;
    let notice = Effect {
        kind: EffectKind::Notice.into(),
        asset: String::new(),
        amount: String::new(),
        data: b"a\0b".to_vec().into(),
        ..transfer(5, "alice", 0)
    };
    let effects = [
        transfer(0, "alice", 1),
        transfer(1, "nobody", 1),
        transfer(2, "bob", 1),
        transfer(3, [0xff, 0], 1),
        Effect { asset: "XXX".into(), ..transfer(4, "alice", 1) },
        notice,
        Effect { refund_of: u64::MAX, ..transfer(6, "alice", u128::MAX) },
    ];
    let result = ledger.agent.step(applying(effects)).await;
    use RefusalReason::{Declined, UnknownAsset, UnknownRecipient};
    let expected = [(1, UnknownRecipient), (2, Declined), (3, UnknownRecipient), (4, UnknownAsset)];
    assert_eq!(refusals(&result), expected);
    assert_eq!(ledger.agent.open().await.unwrap(), result);
    assert_eq!(ledger.balance("alice").await, "3402823669209384634633746074317683114.56");
    assert_eq!(ledger.balance("bob").await, "1000.00");
    let text = "select reference from tidewater.received where kind = 'notice'";
    assert_eq!(run(&ledger.app, text).await, r"\x610062");
}

#[tokio::test]
async fn an_error_or_a_deferred_constraint_that_lasts_leaves_only_its_own_effect_unposted() {
    let mut ledger = Ledger::start().await;
    let hook = "if new.amount = 0.13 then raise 'unlucky'; end if;
                if new.amount = 0.50 then perform 32767::int2 + 1::int2; end if;
                if new.amount = 0.60 then perform no_such_function(); end if;
                if new.amount in (0.70, 0.71) then insert into public.once values (1); end if";
    run(&ledger.owner, "create table once (id int unique deferrable initially deferred)").await;
    before_each_entry(&ledger, hook).await;
    let connector = PostgresConnector::new(ledger.server.database(Login::Agent).unwrap());
    ledger.agent.connector = connector.with_hold_limit(Duration::ZERO);
    ledger.agent.open().await.unwrap();
    let step = |range: Range<u64>| applying(range.map(|it| transfer(it, "bob", it.into())));
    // The three errors that are no RAISE each hold the lane first.
    for expected in ["out of range", "no_such_function"] {
        assert_held(ledger.agent.try_step(step(0..100)).await, expected);
    }
    // The third needs two effects, so the later one is judged only once it fails alone.
    for _ in 0..2 {
        let result = ledger.agent.try_step(step(0..100)).await;
        assert!(
            matches!(result, Err(ConnectorError::Held { conflict: Some(71), .. })),
            "{result:?}"
        );
    }
    let result = ledger.agent.step(step(0..71)).await;
    assert_eq!(refusals(&result), [(13, RefusalReason::Declined)]);
    assert_held(ledger.agent.try_step(step(71..100)).await, "duplicate key");
    assert_eq!(refusals(&ledger.agent.step(step(71..100)).await), []);
    let unposted = "select sequence from tidewater_private.unposted order by 1";
    assert_eq!(run(&ledger.owner, unposted).await, "50\n60\n71");
    assert_eq!(ledger.balance("bob").await, "1047.56");
    let detail = "select detail from tidewater.received where sequence = 13";
    assert_eq!(run(&ledger.app, detail).await, "unlucky");
}

#[tokio::test]
async fn a_passing_failure_or_a_broken_function_never_becomes_a_refusal() {
    let mut ledger = Ledger::start().await;
    let hook =
        "if new.amount = 0.01 and nextval('public.tries') < 3 then raise deadlock_detected; end if;
                if new.amount = 0.02 then raise query_canceled; end if;
                if new.amount = 0.03 then raise disk_full; end if";
    run(&ledger.owner, "create sequence tries").await;
    before_each_entry(&ledger, hook).await;
    assert_eq!(ledger.agent.step(applying([transfer(0, "bob", 1)])).await.refusals, []);
    let result = ledger.agent.try_step(applying([transfer(1, "bob", 2)])).await;
    assert!(matches!(result, Err(ConnectorError::Unavailable(_))), "{result:?}");
    assert_held(ledger.agent.try_step(applying([transfer(1, "bob", 3)])).await, "disk_full");

    // The owner holds a table lock until the step has timed out on it and is waiting again.
    let observer = ledger.connect(Login::Superuser).await;
    run(&ledger.owner, "begin; lock ledger_private.entries").await;
    let release = async {
        let waiting = "from pg_locks where not granted and waitstart is not null";
        wait_until(&observer, &format!("select exists (select {waiting})")).await;
        let since = run(&observer, "select clock_timestamp()").await;
        wait_until(
            &observer,
            &format!("select exists (select {waiting} and waitstart > '{since}')"),
        )
        .await;
        run(&ledger.owner, "commit").await;
    };
    let (result, ()) = tokio::join!(ledger.agent.step(applying([transfer(1, "bob", 10)])), release);
    assert_eq!(result.refusals, []);
    assert_eq!(ledger.balance("bob").await, "1000.11");

    run(&ledger.owner, "alter table ledger_private.accounts rename to renamed").await;
    let connector = PostgresConnector::new(ledger.server.database(Login::Agent).unwrap());
    ledger.agent.connector = connector.with_hold_limit(Duration::ZERO);
    ledger.agent.open().await.unwrap();
    for _ in 0..3 {
        assert_held(ledger.agent.try_step(applying([transfer(2, "bob", 10)])).await, "accounts");
    }
    assert_eq!(
        run(&ledger.owner, "select count(*), count(refusal) from tidewater.received").await,
        "2|0"
    );
}

#[tokio::test]
async fn a_return_on_which_the_function_fails_is_offered_until_it_is_credited_once() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("rent", "alice", "10")).await;
    let send = ledger.agent.take(9).await[0].id;
    before_each_entry(&ledger, "if new.credit = 'alice' then raise 'frozen'; end if").await;
    let returned = vec![Returned { send, reason: "over_cap".into(), detail: String::new() }];
    let step =
        CommitRequest { returned, ..applying([transfer(0, "alice", 1), transfer(1, "bob", 1)]) };
    assert_eq!(refusals(&ledger.agent.step(step).await), [(0, RefusalReason::Declined)]);
    ledger.agent.take(9).await;
    prune(&ledger.server.database(Login::Owner).unwrap(), Duration::ZERO).await.unwrap();
    assert_eq!(ledger.balance("alice").await, "990.00");

    run(&ledger.owner, "drop function hook cascade").await;
    wait_until(&ledger.owner, "select retry_at < now() from tidewater_private.pending_returns")
        .await;
    for _ in 0..2 {
        ledger.agent.take(9).await;
        assert_eq!(ledger.balance("alice").await, "1000.00");
    }
    assert_eq!(run(&ledger.app, "select kind, refusal from tidewater.received").await, "return|");
}

// database-56
#[tokio::test]
async fn returns_that_are_too_many_for_one_step_are_credited_once_in_later_ones() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay_many((1..=200).map(|key| request(key, "alice", "1")))).await;
    run(&ledger.owner, "select * from tidewater.pay('n', 'alice', 'paris', 'carol', null, null)")
        .await;
    let sends = ledger.agent.take(999).await;
    // This stands for a timeout, which no search among the effects survives either.
    let hook = "if (select count(*) from ledger_private.entries
                    where xmin::text::bigint >= pg_current_xact_id()::text::bigint) >= 150
                then raise query_canceled; end if";
    before_each_entry(&ledger, hook).await;
    let returned = sends.iter().map(|it| Returned {
        send: it.id,
        reason: "over_cap".into(),
        detail: "".into(),
    });
    let step = CommitRequest { returned: returned.collect(), ..Default::default() };
    for _ in 0..2 {
        assert!(ledger.agent.try_step(step.clone()).await.is_err());
        ledger.agent.open().await.unwrap();
    }
    ledger.agent.step(step).await;
    assert_eq!(ledger.balance("alice").await, "928.00");
    for _ in 0..3 {
        ledger.agent.take(9).await;
    }
    assert_eq!(ledger.balance("alice").await, "1000.00");
    assert_eq!(run(&ledger.owner, "table tidewater_private.pending_returns").await, "");
}

#[tokio::test]
async fn the_search_for_a_bad_effect_leaves_no_trace_of_any_call_but_the_last() {
    let mut ledger = Ledger::start().await;
    let owner = "create table public.journals (step bigint primary key, effects integer);
        create or replace function tidewater_private.apply(effects tidewater_private.effect[])
        returns table (index integer, reason text) language plpgsql as $$ begin
            create temporary table batch on commit drop as select * from unnest(effects);
            insert into public.journals select step, count(*) from batch group by step;
            if exists (select from batch where recipient = 'blocked') then raise 'blocked'; end if;
            if (select count(*) from batch where recipient = 'once') > 1 then raise 'twice'; end if;
        end $$";
    run(&ledger.owner, owner).await;
    let recipients = ["once", "bob", "blocked", "bob", "bob", "once", "bob", "once", "bob"];
    let step = applying((0..).zip(recipients).map(|(it, to)| transfer(it, to, 1)));
    let refused = ledger.agent.step(step).await.refusals;
    assert!(refused.iter().map(|it| it.index).eq([2, 5, 7]), "{refused:?}");
    assert_eq!(run(&ledger.owner, "table public.journals").await, "2|6");
}

#[tokio::test]
async fn a_table_that_is_rewritten_while_a_stable_function_waits_for_it_refuses_nothing() {
    let mut ledger = Ledger::start().await;
    let owner = "create function public.is_open(account text) returns boolean language plpgsql stable as $$
            begin return exists (select from ledger_private.accounts where address = account); end $$;
        create or replace function tidewater_private.apply(effects tidewater_private.effect[])
        returns table (index integer, reason text) language plpgsql as $$ begin
            -- The test needs longer than the connector's limit on a wait.
            set local lock_timeout = 0;
            return query select e.index, 'unknown_recipient' from unnest(effects) e where not public.is_open(e.recipient);
        end $$";
    run(&ledger.owner, owner).await;
    let observer = ledger.connect(Login::Superuser).await;
    run(
        &ledger.owner,
        "begin; alter table ledger_private.accounts add id uuid default gen_random_uuid()",
    )
    .await;
    let commit = async {
        wait_until(&observer, "select exists (select from pg_locks where not granted)").await;
        run(&ledger.owner, "commit").await;
    };
    let step = applying([transfer(0, "bob", 1), transfer(1, "nobody", 1)]);
    let (result, ()) = tokio::join!(ledger.agent.step(step), commit);
    assert_eq!(refusals(&result), [(1, RefusalReason::UnknownRecipient)]);
}

#[tokio::test]
async fn every_amount_arrives_with_its_digits_and_its_assets_decimals() {
    let mut ledger = Ledger::start().await;
    let asset =
        |decimals| AssetInfo { name: format!("e-{decimals}"), decimals, home: "paris".into() };
    let assets = Vec::from_iter((0..=40).map(asset));
    let powers = (0..39).map(|it| 10u128.pow(it));
    let amounts = Vec::from_iter(powers.flat_map(|it| [it - 1, it, u128::MAX / it]));
    let effects = Vec::from_iter(assets.iter().flat_map(|asset| {
        amounts.iter().map(|amount| Effect {
            asset: asset.name.clone(),
            data: format!("{amount}{}", asset.name).into(),
            ..transfer(0, "alice", *amount)
        })
    }));
    // A step knows the assets that it adds, and a new session those that are stored.
    ledger.agent.step(CommitRequest { assets, ..applying(effects.clone()) }).await;
    ledger.agent.open().await.unwrap();
    ledger.agent.step(applying(effects.clone())).await;
    let exact = "select count(*) from tidewater.received where amount::text = reference::numeric::text and refusal is null";
    assert_eq!(run(&ledger.app, exact).await, (2 * effects.len()).to_string());
}

#[tokio::test]
async fn a_pay_out_is_not_shown_under_the_id_of_a_message() {
    let mut ledger = Ledger::start().await;
    let pay_out = |to: &str| Effect { kind: EffectKind::PayOut.into(), ..transfer(0, to, 7) };
    ledger.agent.step(applying([transfer(0, "bob", 5), pay_out("bob"), pay_out("nobody")])).await;
    let ids = "select kind, era, sequence from tidewater.received order by index";
    assert_eq!(run(&ledger.app, ids).await, "transfer|0|0\npay_out||\npay_out||");
}
