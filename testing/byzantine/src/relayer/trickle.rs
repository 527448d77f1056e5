//! Delivers each backlog slowly, at a pace that the clock sets. A test can then watch a drain.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::time::timeout;

use super::{ByzantineRelayer, opportunities::Opportunities};

const MESSAGES_PER_S: f64 = 20.0;
const INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let (mut opportunities, mut starts) =
        (Opportunities::watch(relayer, INTERVAL), BTreeMap::new());
    loop {
        let follow = async { while opportunities.next().await.is_some() {} };
        if timeout(INTERVAL, follow).await.is_ok() {
            return;
        }
        for backlog in opportunities.backlogs() {
            let cursor = backlog.next.start;
            let (began, first) = *starts.entry(backlog.lane).or_insert((Instant::now(), cursor));
            let due = first + (began.elapsed().as_secs_f64() * MESSAGES_PER_S) as u64;
            if due > cursor {
                relayer.spawn(|relayer| async move {
                    let next = cursor..due.min(backlog.next.end);
                    relayer.prove(&backlog, next).await.map(|it| relayer.deliver(it))
                });
            }
        }
    }
}
