//! Numbers and outcomes that are stored as runs, and effects that are stored as batches.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;
use tidewater_connector::api::{CommitRequest, Numbered, Refused, Settled};
use tidewater_postgres::{Login, prune};

use crate::fixture::{Ledger, applying, run, transfer};
use crate::logins::mallory;

async fn send_notices(ledger: &Ledger, count: u64) {
    let set = format!(
        "select count(id) from ledger.pay_many(array(
             select tidewater.request(n::text, 'alice', 'paris', 'carol', null, null)
             from generate_series(1, {count}) n))"
    );
    assert_eq!(run(&ledger.app, &set).await, count.to_string());
}

fn numbered((send, sequence): (u64, u64)) -> Numbered {
    Numbered { send, destination: "paris".into(), sequence }
}

fn settled(start: u64, before: u64) -> Settled {
    Settled { destination: "paris".into(), start, before }
}

#[tokio::test]
async fn each_send_keeps_its_number_and_first_outcome_whatever_the_ranges() {
    let (mut ledger, mut rng) = (Ledger::start().await, StdRng::seed_from_u64(1));
    let mut below = |bound: u64| rng.random_range(0..bound);
    send_notices(&ledger, 600).await;
    let mut ids = Vec::from_iter(ledger.agent.take(600).await.iter().map(|it| it.id));
    (0..20).for_each(|_| ids.swap(below(600) as usize, below(600) as usize));
    // The last hundred reuse numbers, as after a recovery.
    let numbers = BTreeMap::from_iter(ids.into_iter().zip((0..500).chain(200..300)));
    let all = numbers.clone().into_iter().map(numbered).collect();
    ledger.agent.step(CommitRequest { numbered: all, ..Default::default() }).await;

    let (mut kept, mut statuses) = (numbers, BTreeMap::new());
    for round in 1..=30 {
        let refuse = |sequence| Refused { destination: "paris".into(), sequence, ..<_>::default() };
        let refused = Vec::from_iter((0..5).map(|_| refuse(below(520))));
        let ranges =
            (0..3).map(|_| (below(520), below(25))).chain((round == 30).then_some((0, 500)));
        let settled = Vec::from_iter(ranges.map(|(start, size)| settled(start, start + size)));
        for (send, number) in &kept {
            if refused.iter().any(|it| it.sequence == *number) {
                statuses.entry(*send).or_insert("refused");
            } else if settled.iter().any(|it| (it.start..it.before).contains(number)) {
                statuses.entry(*send).or_insert("delivered");
            }
        }
        let effects = applying([transfer(0, "bob", 1), transfer(1, "nobody", 1)]);
        ledger.agent.step(CommitRequest { refused, settled, ..effects }).await;

        let status = |send| statuses.get(send).unwrap_or(&"sent");
        let sends = kept.iter().map(|(send, number)| format!("{send}|{number}|{}", status(send)));
        let shown =
            run(&ledger.app, "select id, sequence, status from tidewater.sends order by id");
        assert_eq!(shown.await, Vec::from_iter(sends).join("\n"));
        let outcomes = statuses.iter().map(|(send, status)| format!("{send}|{status}"));
        let shown = run(&ledger.app, "select send, status from tidewater.outcomes order by send");
        assert_eq!(shown.await, Vec::from_iter(outcomes).join("\n"));
        if round % 10 == 0 {
            let owner = ledger.server.database(Login::Owner).unwrap();
            assert_eq!(prune(&owner, Duration::ZERO).await.unwrap(), statuses.len() as u64 + 20);
            kept.retain(|send, _| statuses.remove(send).is_none());
        }
    }
    for table in ["sends", "messages", "outcomes", "received", "received_batches"] {
        assert_eq!(run(&ledger.owner, &format!("table tidewater_private.{table}")).await, "");
    }
    assert_eq!(ledger.balance("bob").await, "1000.30");
}

#[tokio::test]
async fn the_documented_reads_scan_no_history_and_compile_nothing() {
    const SENDS: u64 = 100_000;
    let mut ledger = Ledger::start().await;
    send_notices(&ledger, SENDS).await;
    for start in (0..SENDS).step_by(100) {
        // Descending ids make the shortest runs.
        let numbered = (start..start + 100).map(|it| numbered((SENDS - it, it))).collect();
        let (settled, effects) =
            (vec![settled(start, start + 100)], (0..100).map(|it| transfer(it, "bob", 1)));
        ledger.agent.step(CommitRequest { numbered, settled, ..applying(effects) }).await;
    }
    run(&ledger.owner, "analyze").await;
    let (untrusted, last) = (mallory(&ledger).await, ledger.agent.step - 1);
    for query in [
        "tidewater.sends where id = 777",
        "tidewater.outcomes where send = 777",
        &format!("tidewater.outcomes where step > {last}"),
        &format!("tidewater.received where step > {last}"),
    ] {
        for client in [&ledger.app, &untrusted] {
            let explain = format!(
                "set jit = on; explain (analyze, buffers, format json) select * from {query}"
            );
            run(client, &explain).await;
            let plan: Value = serde_json::from_str(&run(client, &explain).await).unwrap();
            let (pages, cost) =
                (&plan[0]["Plan"]["Shared Hit Blocks"], &plan[0]["Plan"]["Total Cost"]);
            let is_cheap = pages.as_u64() < Some(1000) && cost.as_f64() < Some(100_000.0);
            assert!(is_cheap, "{query}: {pages} pages, and a cost of {cost}");
        }
    }
}
