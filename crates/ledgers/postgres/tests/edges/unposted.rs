//! Credits that stand although the owner's books lack them, and a successor's opening balances.

use std::time::Duration;

use tidewater_connector::api::{CommitRequest, ConnectorError, Effect};
use tidewater_postgres::{Login, OpeningBalance, PostgresConnector, give_opening_balances};

use crate::fixture::{Ledger, applying, assert_fails, pay, run, transfer};

const COUNT: &str = "select count(*) from tidewater_private.unposted";

/// A ledger whose holds end at once, and whose books fail on each credit to `alice` for a missing table.
async fn with_missing_table() -> Ledger {
    let mut ledger = Ledger::start().await;
    let audit = "create sequence public.offers;
        create function public.audit() returns trigger language plpgsql as $$ begin
            perform nextval('public.offers');
            insert into public.audit values (1);
            return new;
        end $$;
        create trigger audit before insert on ledger_private.entries
        for each row when (new.credit = 'alice') execute function public.audit()";
    run(&ledger.owner, audit).await;
    let connector = PostgresConnector::new(ledger.server.database(Login::Agent).unwrap());
    ledger.agent.connector = connector.with_hold_limit(Duration::ZERO);
    ledger.agent.open().await.unwrap();
    ledger
}

/// Makes a step as an agent does: it repeats a held one, and opens again after any other failure.
async fn insist(ledger: &mut Ledger, request: CommitRequest) {
    for _ in 0..9 {
        match ledger.agent.try_step(request.clone()).await {
            Ok(result) => return assert_eq!(result.refusals, []),
            Err(ConnectorError::Held { .. }) => {}
            Err(_) => _ = ledger.agent.open().await.unwrap(),
        }
    }
    panic!("the step is never made");
}

#[tokio::test]
async fn an_error_that_outlasts_its_hold_frees_the_lane_and_its_credit_is_posted_once_later() {
    let mut ledger = with_missing_table().await;
    let credit = Effect { era: 2, ..transfer(0, "alice", 100) };
    insist(&mut ledger, applying([credit, transfer(1, "bob", 100)])).await;
    for sequence in 2..4 {
        run(&ledger.owner, "select tidewater_private.retry_unposted()").await;
        insist(&mut ledger, applying([transfer(sequence, "bob", 100)])).await;
    }
    assert_eq!(ledger.balance("bob").await, "1003.00");
    let entry =
        "select step, index, kind, recipient, amount, detail from tidewater_private.unposted";
    let expected = "2|0|transfer|alice|1.00|relation \"public.audit\" does not exist";
    assert_eq!(run(&ledger.owner, entry).await, expected);

    run(
        &ledger.owner,
        "create table public.audit (n int); select tidewater_private.retry_unposted()",
    )
    .await;
    for _ in 0..2 {
        insist(&mut ledger, CommitRequest::default()).await;
        assert_eq!(ledger.balance("alice").await, "1001.00");
    }
    let shown =
        "select step, era, sequence, refusal from tidewater.received where recipient = 'alice'";
    assert_eq!(run(&ledger.app, shown).await, "5|2|0|");
    assert_eq!(run(&ledger.owner, COUNT).await, "0");
}

#[tokio::test]
async fn a_step_offers_only_a_few_of_many_failing_entries_and_their_lane_adds_no_more() {
    let mut ledger = with_missing_table().await;
    let many = "insert into tidewater_private.unposted (step, index, kind, ledger, sender, recipient, asset, amount, reference, retry_at)
                select 1, n, 'transfer', 'paris', 'carol', 'alice', 'EUR', 1, '', now() from generate_series(1, 20000) n";
    run(&ledger.owner, many).await;
    insist(&mut ledger, applying([transfer(0, "bob", 100)])).await;
    assert_eq!(run(&ledger.owner, "select last_value from public.offers").await, "16");
    assert_eq!(ledger.balance("bob").await, "1001.00");
    for _ in 0..3 {
        let result = ledger.agent.try_step(applying([transfer(1, "alice", 100)])).await;
        assert!(matches!(result, Err(ConnectorError::Held { .. })), "{result:?}");
    }
    assert_eq!(run(&ledger.owner, COUNT).await, "20000");
}

#[tokio::test]
async fn opening_balances_are_given_once_and_each_waits_for_its_account() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("planned", "bob", "1")).await;
    let database = ledger.server.database(Login::Owner).unwrap();
    let balance = |(account, amount): (&str, &str)| OpeningBalance {
        account: account.into(),
        asset: "EUR".into(),
        amount: amount.into(),
    };
    let balances = [("alice", "12.50"), ("dora", "3"), ("bob", "-5000")].map(balance);
    let give = async |name, digest, balances: &[_]| {
        give_opening_balances(&database, name, digest, balances).await.map_err(|it| it.to_string())
    };
    assert!(give("london", "a", &balances).await.unwrap_err().contains("needs a new database"));
    let invalid = [balance(("alice", "NaN"))];
    assert!(give("old", "a", &invalid).await.unwrap_err().contains("an amount other than 0"));
    assert_eq!(give("old", "a", &balances).await, Ok(true));
    assert_eq!(give("old", "a", &balances).await, Ok(false));
    assert!(give("old", "b", &balances).await.unwrap_err().contains("another file"));

    assert_fails(&ledger.app, &pay("rent", "bob", "1"), "debit is unposted").await;
    run(&ledger.app, &pay("rent", "alice", "1")).await;
    ledger.agent.take(9).await;
    assert_eq!(ledger.balance("alice").await, "1011.50");
    assert_eq!(run(&ledger.owner, COUNT).await, "2");
    let open = "insert into ledger_private.accounts values ('dora'); select tidewater_private.retry_unposted()";
    run(&ledger.owner, open).await;
    ledger.agent.take(9).await;
    assert_eq!(ledger.balance("dora").await, "3.00");
    assert_eq!(run(&ledger.owner, COUNT).await, "1");
}
