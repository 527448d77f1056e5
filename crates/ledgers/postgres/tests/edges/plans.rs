//! The plans of the guide's queries, under PostgreSQL's default settings.

use crate::fixture::{Ledger, run};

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
