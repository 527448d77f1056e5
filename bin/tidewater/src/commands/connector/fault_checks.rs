//! The checks with concurrent callers, kills and a restored backup.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join, try_join_all};
use tidewater_connector::api::{CommitRequest, Connector, socket};
use tokio::time::{sleep, timeout};

use super::ledger::{Ledger, OPENING, call, expect, send_ids, take, taking};

const ROUNDS: u32 = 12;
/// The number of effects and of records in a step, so that it lasts long enough to be interrupted.
const STEP_SIZE: u64 = 200;

pub async fn races(ledger: &mut Ledger) -> Result<()> {
    let (rival, mut state) = (socket::connect(ledger.process.socket()), ledger.state().await?);
    for round in 0..ROUNDS {
        let (step, began) = (ledger.busy_step(STEP_SIZE), Instant::now());
        let commits =
            join(call(ledger.connector.commit(step.clone())), call(rival.commit(step.clone())));
        let (first, second) = commits.await;
        let duration = began.elapsed();
        ensure!(
            first.is_err() || second.is_err(),
            "two concurrent Commits of one step both succeeded"
        );
        if ledger.open().await?.step == step.step {
            state.apply(&step);
        }

        let step = ledger.busy_step(STEP_SIZE);
        let open = async {
            sleep(duration * round / ROUNDS).await;
            ledger.open().await
        };
        let (commit, opened) = join(call(rival.commit(step.clone())), open).await;
        let (opened, later) = (opened?, ledger.open().await?);
        ensure!(
            opened.step == later.step && (commit.is_err() || opened.step == step.step),
            "a Commit under an earlier lease took effect after Open had returned"
        );
        if opened.step == step.step {
            state.apply(&step);
        }
    }
    ledger.expect_state("after the concurrent calls", &state).await
}

pub async fn writers(ledger: &mut Ledger) -> Result<()> {
    let (mut taken, mut step) = (Vec::new(), ledger.step);
    let shared = &*ledger;
    let writer = async |_| {
        let mut ids = Vec::new();
        for _ in 0..6 {
            ids.push(shared.send("paris", 1, "").await?);
        }
        anyhow::Ok(ids)
    };
    let mut writers = std::pin::pin!(try_join_all((0..4).map(writer)));
    let mut sent = None;
    loop {
        step += 1;
        let request = CommitRequest { step, ..shared.next(taking(take("paris"))) };
        let result =
            call(shared.connector.commit(request)).await.context("a valid Commit failed")?;
        taken.extend(send_ids(&result));
        match sent {
            None => sent = timeout(Duration::from_millis(5), &mut writers).await.ok(),
            Some(_) if result.sends.is_empty() || taken.len() > 24 => break,
            Some(_) => {}
        }
    }
    let mut sent = sent.transpose()?.unwrap_or_default().concat();
    sent.sort_unstable();
    taken.sort_unstable();
    ensure!(sent.is_sorted_by(|a, b| a < b), "two sends have the same id");
    expect("the sends that were taken", taken, sent)?;
    expect("the balance after 24 concurrent sends", ledger.balance().await?, OPENING - 24)
}

/// The first kill follows a reply. Each later one comes earlier if the last step was committed, and
/// later if it was not, so the kills close in on the moment of the commit.
pub async fn kills(ledger: &mut Ledger) -> Result<()> {
    let mut delay: Option<Duration> = None;
    let mut stride = Duration::ZERO;
    for _ in 0..ROUNDS {
        // A connector with a gate takes no send between a restart and a step.
        ledger.step(CommitRequest::default()).await?;
        let send = ledger.send("paris", 1, "").await?;
        let (mut state, step) = (ledger.state().await?, ledger.busy_step(STEP_SIZE));
        let (commit, began) = (call(ledger.connector.commit(step.clone())), Instant::now());
        let reply = timeout(delay.unwrap_or(Duration::MAX), commit).await.ok();
        let elapsed = began.elapsed();
        let opened = ledger.restart().await?;
        if let Some(reply) = reply {
            let reply = reply.context("a valid Commit failed")?;
            expect("after a kill that followed a reply, Open's result", &opened, &reply)?;
        }
        stride = if delay.is_none() { elapsed / 2 } else { stride * 2 / 3 };
        let result = if opened.step == step.step {
            delay = Some(elapsed.saturating_sub(stride));
            opened
        } else {
            delay = Some(elapsed + stride);
            expect("after a kill, the last step", opened.step, step.step - 1)?;
            ledger.expect_state("after a kill that undid a step", &state).await?;
            ledger.step(step.clone()).await?
        };
        expect("the sends of the step that was killed", send_ids(&result), vec![send])?;
        state.apply(&step);
        ledger.expect_state("after a kill and a committed step", &state).await?;
    }
    Ok(())
}

pub async fn backup(ledger: &mut Ledger) -> Result<()> {
    let last = ledger.step(ledger.busy_step(3)).await?;
    let send = ledger.send("paris", 5, "").await?;
    let mut state = ledger.state().await?;
    ledger.process.copy("data", "backup").await?;
    ledger.open().await?;
    let step = ledger.busy_step(5);
    ledger.step(step.clone()).await?;
    ledger.send("paris", 7, "").await?;
    ledger.process.copy("backup", "data").await?;
    expect("after a restore, Open's result", ledger.open().await?, last)?;
    ledger.expect_state("after a restore", &state).await?;
    let result = ledger.step(step.clone()).await?;
    expect("after a restore, the sends that were taken", send_ids(&result), vec![send])?;
    state.apply(&step);
    ledger.expect_state("after a restore and a step", &state).await
}
