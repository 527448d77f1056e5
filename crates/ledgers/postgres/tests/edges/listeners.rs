//! The functions with which a listener reads the steps after its last one.

use tidewater_postgres::Login;

use crate::fixture::{Ledger, applying, pay, run, transfer};

const HISTORY: &str = "
    alter table tidewater_private.outcomes set (autovacuum_enabled = off);
    alter table tidewater_private.received_batches set (autovacuum_enabled = off);
    insert into tidewater_private.sends (key, sender, destination, recipient, reference)
    select 'k' || n, 'alice', 'paris', 'carol', '' from generate_series(1, 30000) n;
    insert into tidewater_private.outcomes (send, step, status) select n, n, 'delivered' from generate_series(1, 30000) n;
    insert into tidewater_private.received_batches (step, size, effects) select n, 1, '{}' from generate_series(1, 30000) n;
    update tidewater_private.watermark set step = 30000";

/// How many rows of the history this transaction has read.
const ROWS_READ: &str =
    "select sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) from pg_stat_xact_user_tables
                         where relname in ('sends', 'outcomes', 'received_batches')";

#[tokio::test]
async fn a_listener_reads_only_the_new_rows_of_a_long_history_that_has_no_statistics() {
    let ledger = Ledger::start().await;
    run(&ledger.owner, HISTORY).await;
    let app = ledger.connect(Login::App).await;
    run(&app, "set jit = on; begin").await;
    assert_eq!(run(&app, "select tidewater.newest_step()").await, "30000");
    let outcomes = "select send, step from tidewater.outcomes_after(29998) order by step";
    assert_eq!(run(&app, outcomes).await, "29999|29999\n30000|30000");
    run(&app, "select * from tidewater.received_after(29998)").await;
    let read: u32 = run(&app, ROWS_READ).await.parse().unwrap();
    assert!((2..100).contains(&read), "{read} rows were read");
}

#[tokio::test]
async fn a_listener_gets_the_rows_that_its_login_sees_in_the_views() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("k", "alice", "1")).await;
    let send = ledger.agent.take(1).await[0].id;
    ledger.agent.step(applying([transfer(0, "alice", 100), transfer(1, "bob", 100)])).await;
    let step = ledger.agent.step;
    let end = format!(
        "insert into tidewater_private.outcomes (send, step, status) values ({send}, {step}, 'delivered')"
    );
    run(&ledger.owner, &end).await;
    let counts = "select (select count(*) from tidewater.outcomes_after(0)), (select count(*) from tidewater.received_after(0))";
    assert_eq!(run(&ledger.app, counts).await, "1|2");

    let distrust = "delete from tidewater_private.trusted_logins; update tidewater_private.sends set login = 'other';
                    select ledger.assign('{alice}', 'ledger_owner')";
    run(&ledger.owner, distrust).await;
    assert_eq!(run(&ledger.app, counts).await, "0|1");
}
