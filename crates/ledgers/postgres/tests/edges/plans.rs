//! The plans of sends, and of the guide's queries under PostgreSQL's default settings.

use tidewater_connector::api::CommitRequest;

use crate::fixture::{Ledger, assert_fails, pay, run};

const HISTORY: &str = "
    insert into tidewater_private.sends (key, sender, destination, recipient, reference)
    select 'k' || n, 'alice', 'paris', 'carol', 'r' || n from generate_series(1, 50000) n;
    insert into tidewater_private.outcomes (send, step, status) select n, n, 'delivered' from generate_series(1, 50000) n;
    insert into tidewater_private.received_batches (step, size, effects) select n, 1, '{}' from generate_series(1, 50000) n;
    update tidewater_private.watermark set step = 50000;
    analyze";

#[tokio::test]
async fn a_lookup_is_not_compiled_and_a_listeners_query_is_planned_for_its_few_rows() {
    let ledger = Ledger::start().await;
    run(&ledger.owner, HISTORY).await;
    // JIT compilation begins at a cost of 100,000. The other limits leave room for a far longer history.
    for (query, limit) in [
        ("sends where reference = 'r5'", 20_000.0),
        ("sends where sender = 'alice' and key = 'k5'", 1_000.0),
        ("outcomes where step > 49998", 2_000.0),
        ("received where step > 49998", 2_000.0),
    ] {
        let plan =
            run(&ledger.app, &format!("explain (format json) select * from tidewater.{query}"))
                .await;
        let plan: serde_json::Value = serde_json::from_str(&plan).unwrap();
        let cost = plan[0]["Plan"]["Total Cost"].as_f64().unwrap();
        assert!(cost < limit, "{query} costs {cost}");
    }
}

#[tokio::test]
async fn a_session_that_has_met_a_shut_gate_stops_checking_it_in_full_once_it_is_open() {
    let mut ledger = Ledger::start().await;
    run(&ledger.owner, "update tidewater_private.send_gate set written_as = null").await;
    assert_fails(&ledger.app, &pay("early", "alice", "1"), "restore check").await;
    ledger.agent.step(CommitRequest::default()).await;
    for key in ["early", "planned again"] {
        run(&ledger.app, &pay(key, "alice", "1")).await;
    }
    // Only the full check reads this table.
    let reads =
        "select seq_scan + idx_scan from pg_stat_xact_user_tables where relname = 'installation'";
    let before = run(&ledger.app, &format!("begin; {reads}")).await;
    run(&ledger.app, &pay("later", "alice", "1")).await;
    assert_eq!(run(&ledger.app, reads).await, before);
    run(&ledger.app, "commit").await;

    run(&ledger.owner, "update tidewater_private.send_gate set written_as = null").await;
    assert_fails(&ledger.app, &pay("shut again", "alice", "1"), "restore check").await;
}
