//! The optional calls: an old copy of the store is brought forward, and takes no send meanwhile.

use anyhow::{Context, Result, bail, ensure};
use tidewater_connector::api::{
    CommitRequest, ConnectorError, DescribeRequest, Effect, EffectRefusal, OpenGateRequest,
    Outgoing, ReplayReply, StepResult, StoreStatus,
};

use super::ledger::{Ledger, OPENING, call, expect, expect_aborted, send_ids, take, taking};

pub async fn describe(ledger: &Ledger) -> Result<StoreStatus> {
    call(ledger.connector.describe(DescribeRequest {})).await.context("Describe failed")
}

/// The request that replays a `step` with this `result`, in the store's present run.
async fn recorded(
    ledger: &Ledger,
    step: CommitRequest,
    result: StepResult,
) -> Result<CommitRequest> {
    let (run, StepResult { refusals, sends, .. }) = (describe(ledger).await?.run, result);
    let request = CommitRequest { takes: Vec::new(), run, ..step };
    Ok(ledger.next(CommitRequest { recorded_refusals: refusals, recorded_sends: sends, ..request }))
}

async fn replay_step(ledger: &mut Ledger, request: CommitRequest) -> Result<ReplayReply> {
    let reply = call(ledger.connector.replay(request)).await.context("a valid Replay failed")?;
    ledger.step += 1;
    Ok(reply)
}

async fn open_gate(ledger: &Ledger) -> Result<()> {
    let request = OpenGateRequest { run: describe(ledger).await?.run };
    call(ledger.connector.open_gate(request)).await.context("OpenGate failed")?;
    expect("after OpenGate, `replayed_from`", describe(ledger).await?.replayed_from, 0)
}

async fn expect_shut(ledger: &Ledger, when: &str) -> Result<()> {
    ensure!(ledger.send("paris", 1, "").await.is_err(), "{when}, the ledger accepted a send");
    Ok(())
}

pub async fn replay(ledger: &mut Ledger) -> Result<()> {
    let waiting = ledger.send("paris", 5, "in the backup").await?;
    let never_left = ledger.send("tokyo", 6, "still waiting").await?;
    ledger.process.copy("data", "backup").await?;
    ledger.open().await?;
    ledger.step(CommitRequest::default()).await?;
    let later = ledger.send("paris", 7, "after the backup").await?;
    let step = CommitRequest { takes: vec![take("paris")], ..ledger.busy_step(3) };
    let (mut result, first_run) = (ledger.step(step.clone()).await?, describe(ledger).await?.run);
    expect("the sends that were taken", send_ids(&result), vec![waiting, later])?;
    let state = ledger.state().await?;
    let forgotten = ledger.send("paris", 8, "lost with the store").await?;

    ledger.process.copy("backup", "data").await?;
    ledger.open().await?;
    ensure!(describe(ledger).await?.run != first_run, "a restore has not changed `run`");
    expect_shut(ledger, "after a restore").await?;
    let idle = recorded(ledger, CommitRequest::default(), StepResult::default()).await?;
    let elsewhere = CommitRequest { run: first_run, ..idle.clone() };
    expect_aborted("a Replay for another run", call(ledger.connector.replay(elsewhere)).await)?;
    replay_step(ledger, idle.clone()).await?;
    expect_aborted("a repeated Replay", call(ledger.connector.replay(idle.clone())).await)?;
    // The ledger would accept this effect, but the record says that it did not.
    let mut step = step;
    result.refusals.push(EffectRefusal { index: step.effects.len() as u32, reason: 0 });
    step.effects.push(ledger.credit(1000));
    let request = recorded(ledger, step, result.clone()).await?;
    expect(
        "the sends that Replay inserted",
        replay_step(ledger, request).await?.inserted,
        vec![later],
    )?;
    expect("after a replay, Open's result", ledger.restart().await?, result)?;
    ledger.expect_state("after a replay", &state).await?;
    expect("`replayed_from`", describe(ledger).await?.replayed_from, idle.step)?;

    let takes = vec![take("paris"), take("tokyo")];
    let result = ledger.step(CommitRequest { takes, ..Default::default() }).await?;
    expect("the sends that still waited after a replay", send_ids(&result), vec![never_left])?;
    expect_shut(ledger, "before OpenGate").await?;
    open_gate(ledger).await?;
    let new = ledger.send("paris", 1, "").await?;
    ensure!(![later, forgotten].contains(&new), "a new send has the id {new}, as a lost one had");
    Ok(())
}

pub async fn conflicts(ledger: &mut Ledger) -> Result<()> {
    ledger.send("paris", 5, "a pattern").await?;
    let pattern =
        ledger.step(taking(take("paris"))).await?.sends.pop().context("it took no send")?;
    let id = ledger.send("paris", 7, "made after a restore").await?;
    let key = [&pattern.key[..], b"-other"].concat().into();
    let sends = vec![Outgoing { id, amount: "100".into(), key, ..pattern }];
    // No account has this name, and yet the record says that the effect was applied.
    let effects = vec![Effect { recipient: "nobody-yet".into(), ..ledger.credit(9) }];
    let (step, result) = (
        CommitRequest { effects, ..Default::default() },
        StepResult { sends, ..Default::default() },
    );
    let (request, state) = (recorded(ledger, step, result).await?, ledger.state().await?);
    match call(ledger.connector.replay(request.clone())).await {
        Err(ConnectorError::Conflict(message)) => {
            ensure!(
                message.contains(&id.to_string()),
                "the conflict does not name send {id}: {message}"
            );
        }
        other => {
            bail!("a Replay of another send {id} must fail with ALREADY_EXISTS, and gave {other:?}")
        }
    }
    ledger.expect_state("after a conflict", &state).await?;
    let reply = replay_step(ledger, CommitRequest { cancels_conflicts: true, ..request }).await?;
    expect(
        "the cancelled sends",
        Vec::from_iter(reply.cancelled.iter().map(|it| it.id)),
        vec![id],
    )?;
    ensure!(
        describe(ledger).await?.unposted > 0,
        "a credit that the ledger refuses is not unposted"
    );
    let result = ledger.step(taking(take("paris"))).await?;
    expect("the sends that waited after a cancellation", result.sends, vec![])?;
    expect("the balance after a cancellation", ledger.balance().await?, OPENING - 105)?;
    open_gate(ledger).await
}
