//! The owner's function: batches, refusals, and passing failures.

use tidewater_connector::api::{ConnectorError, Effect, EffectKind, RefusalReason, StepResult};
use tidewater_postgres::Login;

use crate::fixture::{Ledger, applying, run, transfer, wait_until};

fn refusals(result: &StepResult) -> Vec<(u32, RefusalReason)> {
    result.refusals.iter().map(|it| (it.index, it.reason())).collect()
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
async fn an_error_or_a_deferred_constraint_refuses_only_the_effect_that_causes_it() {
    let mut ledger = Ledger::start().await;
    let hook = "if new.amount = 0.13 then raise 'unlucky'; end if;
                if new.amount = 0.50 then perform 32767::int2 + 1::int2; end if;
                if new.amount = 0.60 then perform no_such_function(); end if;
                if new.amount in (0.70, 0.71) then insert into public.once values (1); end if";
    run(&ledger.owner, "create table once (id int unique deferrable initially deferred)").await;
    before_each_entry(&ledger, hook).await;
    let result =
        ledger.agent.step(applying((0..100).map(|it| transfer(it, "bob", it.into())))).await;
    use RefusalReason::{Declined, Overflow};
    assert_eq!(refusals(&result), [(13, Declined), (50, Overflow), (60, Declined), (71, Declined)]);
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
    for cents in [2, 3] {
        let result = ledger.agent.try_step(applying([transfer(1, "bob", cents)])).await;
        assert!(matches!(result, Err(ConnectorError::Unavailable(_))), "{result:?}");
    }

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
    let result = ledger.agent.try_step(applying([transfer(2, "bob", 10)])).await;
    assert!(matches!(result, Err(ConnectorError::Misconfigured(_))), "{result:?}");
    assert_eq!(
        run(&ledger.app, "select count(*), count(refusal) from tidewater.received").await,
        "2|0"
    );
}
