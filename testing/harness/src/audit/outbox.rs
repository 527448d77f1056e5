//! Reads all that was ever sent on a lane, and checks it against the source's final header.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tidewater_protocol::{Lane, TreeHead};

use super::{MessageSummary, replica::Replica, survey::IN_PARALLEL};

/// How many messages are asked of one replica before it is the next one's turn.
const STRETCH: u64 = 16_384;

/// Extends `messages` to the whole lane, proven under `head`. The replicas take turns, and each must serve its share.
pub(super) async fn extend(
    replicas: &[Replica],
    lane: Lane,
    head: TreeHead,
    messages: &mut Vec<MessageSummary>,
) -> Result<()> {
    let starts = (messages.len() as u64..head.size).step_by(STRETCH as usize).enumerate();
    let stretches = starts.map(|(turn, start)| {
        let mut replicas = replicas.to_vec();
        let first = (turn + lane.destination.index()) % replicas.len();
        replicas.rotate_left(first);
        tokio::spawn(stretch(replicas, lane, start..head.size.min(start + STRETCH), head))
    });
    let mut stretches = stream::iter(stretches).buffered(IN_PARALLEL);
    messages.reserve((head.size as usize).saturating_sub(messages.len()));
    while let Some(stretch) = stretches.next().await {
        messages.extend(stretch??);
    }
    Ok(())
}

/// Some of a lane, from the first of `replicas` that has not pruned it.
async fn stretch(
    replicas: Vec<Replica>,
    lane: Lane,
    mut wanted: Range<u64>,
    head: TreeHead,
) -> Result<Vec<MessageSummary>> {
    let mut replicas = replicas.iter().peekable();
    let mut messages = Vec::new();
    while !wanted.is_empty() {
        let replica = replicas.peek().context("every replica has pruned some of it")?;
        let read = replica.read(lane.destination, wanted.clone(), head.size).await;
        let Some(excerpt) = read.context(replica.name)? else {
            replicas.next();
            continue;
        };
        let run = &excerpt.messages;
        let asked =
            run.lane() == lane && run.first().0 == wanted.start && run.end().0 <= wanted.end;
        ensure!(asked, "{} sent other messages than were asked for", replica.name);
        excerpt.verify(&head).context(replica.name)?;
        messages.extend(run.iter().map(|(_, body)| MessageSummary::of(body)));
        wanted.start = run.end().0;
    }
    Ok(messages)
}
