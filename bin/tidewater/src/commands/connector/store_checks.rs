//! The checks of the lease, the steps' numbers and the agent's records.

use anyhow::{Result, ensure};
use tidewater_connector::api::{
    CommitRequest, ConnectorError, Effect, LoadRequest, LogPrefix, OpenRequest, PollRequest, Record,
};

use super::ledger::{Ledger, MAX, call, expect, expect_aborted, record, take};

pub async fn open(ledger: &mut Ledger) -> Result<()> {
    for destination in ["tokyo", "paris", "tokyo"] {
        ledger.send(destination, 5, "a reference").await?;
    }
    let effects = vec![Effect { recipient: "nobody".into(), ..ledger.credit(1) }];
    let takes = vec![take("paris"), take("tokyo")];
    let result = ledger.step(CommitRequest { effects, takes, ..Default::default() }).await?;
    expect("Open's result", &ledger.open().await?, &result)?;
    expect("Open's result after a restart", &ledger.restart().await?, &result)?;
    let empty = ledger.step(CommitRequest::default()).await?;
    expect("Open's result after an empty step", ledger.open().await?, empty)?;
    let request = OpenRequest { version: 999, ..ledger.open_request(1) };
    let refused = call(ledger.connector.open(request)).await;
    let is_refused = matches!(refused, Err(ConnectorError::Misconfigured(_)));
    ensure!(is_refused, "Open of version 999 must fail with FAILED_PRECONDITION");
    Ok(())
}

pub async fn lease(ledger: &mut Ledger) -> Result<()> {
    ledger.send("paris", 5, "").await?;
    let (before, stale) = (ledger.state().await?, ledger.busy_step(3));
    for restart in [false, true] {
        match restart {
            true => ledger.restart().await?,
            false => ledger.open().await?,
        };
        let commit = call(ledger.connector.commit(stale.clone())).await;
        expect_aborted("a Commit under an earlier lease", commit)?;
        let poll =
            call(ledger.connector.poll(PollRequest { lease: stale.lease, is_restoring: false }))
                .await;
        expect_aborted("a Poll under an earlier lease", poll)?;
        ledger.expect_state("after a Commit under an earlier lease", &before).await?;
    }
    ledger.step(stale).await.map(drop)
}

pub async fn steps(ledger: &mut Ledger) -> Result<()> {
    let replay = ledger.busy_step(3);
    let result = ledger.step(replay.clone()).await?;
    ledger.send("paris", 5, "").await?;
    let before = ledger.state().await?;
    let numbered = |step| CommitRequest { step, ..ledger.busy_step(2) };
    for (what, request) in [
        ("a replay of the last Commit", replay),
        ("a new Commit with the last step's number", numbered(result.step)),
        ("a Commit with an earlier step's number", numbered(result.step - 1)),
        ("a Commit that skips a step", numbered(result.step + 2)),
    ] {
        expect_aborted(what, call(ledger.connector.commit(request)).await)?;
        ledger.expect_state(&format!("after {what}"), &before).await?;
    }
    expect("Open's result after the refused steps", ledger.open().await?, result)
}

pub async fn records(ledger: &mut Ledger) -> Result<()> {
    let (log, last_log) = (ledger.log, i32::MAX as u32);
    let mut stored = vec![
        record(log, 0, []),
        record(log, 2, Vec::from_iter(0..=255)),
        record(log, 10, [0; 100]),
        record(log, 1 << 32, "old"),
        record(log, MAX, "last"),
    ];
    let other = record(last_log, 2, "another log");
    let records = stored.iter().rev().chain([&other]).cloned().collect();
    ledger.step(CommitRequest { records, ..Default::default() }).await?;
    stored[3] = record(log, 1 << 32, "new");
    ledger.step(CommitRequest { records: vec![stored[3].clone()], ..Default::default() }).await?;
    expect("the log's records", &ledger.records(log).await?, &stored)?;
    expect("another log's records", ledger.records(last_log).await?, vec![other])?;
    expect("an unused log's records", ledger.records(log + 1).await?, vec![])?;
    // Each case has a start, the two limits, and the longest reply that they allow.
    for (start, max_records, max_bytes, longest) in
        [(1, 2, 1000, 1..3), (2, 9, 1, 1..2), (2, 9, 256, 1..2), (3, 9, 101, 2..4)]
    {
        let request = LoadRequest { log, start, max_records, max_bytes };
        let page = ledger.load(request).await?;
        let is_right = !page.is_empty() && stored[longest].starts_with(&page);
        ensure!(is_right, "{request:?} returned the positions {:?}", positions(&page));
    }
    Ok(())
}

pub async fn deletions(ledger: &mut Ledger) -> Result<()> {
    let [deleted, released, untouched] = [0, 1, 2].map(|it| ledger.log + it);
    let six = |log| (0..6).map(move |at| record(log, at, "x"));
    let records = [deleted, released, untouched].into_iter().flat_map(six).collect();
    // Deletions come after the records of the same step.
    let deletions = vec![LogPrefix { log: deleted, before: 2 }];
    let releases = vec![LogPrefix { log: released, before: 4 }];
    ledger.step(CommitRequest { records, deletions, releases, ..Default::default() }).await?;
    ledger.step(CommitRequest::default()).await?;
    ledger.restart().await?;
    let kept = positions(&ledger.records(deleted).await?);
    expect("the positions after a deletion before 2", kept, vec![2, 3, 4, 5])?;
    let mut kept = positions(&ledger.records(released).await?);
    kept.retain(|&at| at >= 4);
    expect("the positions from 4 on, after a release before 4", kept, vec![4, 5])?;
    expect("the number of records in another log", ledger.records(untouched).await?.len(), 6)
}

pub async fn size(ledger: &mut Ledger) -> Result<()> {
    let stored = vec![record(ledger.log, 0, vec![7; 40 << 20])];
    ledger.step(CommitRequest { records: stored.clone(), ..Default::default() }).await?;
    ensure!(ledger.records(ledger.log).await? == stored, "a record of 40 MiB came back changed");
    Ok(())
}

fn positions(records: &[Record]) -> Vec<u64> {
    records.iter().map(|it| it.position).collect()
}
