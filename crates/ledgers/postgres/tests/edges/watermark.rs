//! The watermark, which is raised beside the next step.

use tidewater_connector::api::{CommitRequest, Connector};

use crate::fixture::{Ledger, applying, run, transfer, wait_until};

/// An `apply` that notes how many effects the view shows it, and then waits until `go` has a row.
const WAITING_APPLY: &str = "
    create table public.seen (count bigint);
    create table public.go ();
    create sequence public.calls;
    create or replace function tidewater_private.apply(effects tidewater_private.effect[])
    returns table (index integer, reason text) language plpgsql as $$ begin
        insert into public.seen select count(*) from tidewater.received;
        perform nextval('public.calls');
        while not exists (select from public.go) loop
            perform pg_sleep(0.01);
        end loop;
    end $$";

#[tokio::test]
async fn a_step_sees_its_predecessor_before_applications_do_and_does_not_hold_it_back() {
    let ledger = Ledger::start().await;
    let Ledger { agent, owner, app, .. } = &ledger;
    let (lease, first) = (agent.lease, agent.step + 1);
    let commit = async |step| {
        let request = CommitRequest { lease, step, ..applying([transfer(step, "alice", 100)]) };
        agent.connector.commit(request).await.unwrap();
    };
    let shown = "select count(*) from tidewater.received";
    commit(first).await;
    run(owner, WAITING_APPLY).await;
    tokio::join!(commit(first + 1), async {
        wait_until(owner, "select is_called from public.calls").await;
        assert_eq!(run(app, shown).await, "0");
        agent.connector.show(first).await.unwrap();
        assert_eq!(run(app, shown).await, "1");
        run(owner, "insert into public.go default values").await;
    });
    assert_eq!(run(owner, "select count from public.seen").await, "1");
    assert_eq!(run(app, shown).await, "1");

    agent.connector.show(first + 1).await.unwrap();
    assert_eq!(run(app, shown).await, "2");
    assert_eq!(run(owner, "select count(*) from tidewater_private.watermark").await, "1");
}
