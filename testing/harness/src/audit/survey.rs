//! Reads a network's [`LedgerContents`] from its replicas, all at once and on every core.
//!
//! One replica of each ledger gives its blocks in full. Every replica gives each finality proof and
//! entry that it holds, its balances and limits, its evidence, and a share of the outboxes.

use std::{collections::BTreeMap, mem::take, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{
    TryStreamExt,
    future::{join_all, try_join_all},
};
use parking_lot::Mutex;
use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tidewater_protocol::{
    Digest, Evidence, Header, Lane, LedgerId, LedgerKind, MessageId, TreeHead,
};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    Archive, Ledger, LedgerContents, Promise, ReplicaReport, Tables, chain_logs, outbox,
    replica::{ATTEMPTS, BETWEEN_ATTEMPTS, Replica, is_not_found},
};
use crate::stats::ClockReading;

/// How many blocks or message batches of one stream are being checked at once.
pub(super) const IN_PARALLEL: usize = 12;
/// How often, and how long apart, the replicas are asked whether they have come to rest.
const SETTLING: (u32, Duration) = (300, Duration::from_millis(100));
/// How many looks in a row must find them at rest after hostile users, whose last requests arrive late.
const LOOKS_AFTER_ABUSE: u32 = 20;
/// The most readings after hostile users. If a lane moves during the last one too, the audit fails.
const READINGS_AFTER_ABUSE: u32 = 5;

/// By replica, its newest header and its frozen inbound lanes.
type ReplicaTips = BTreeMap<NodeName, (Header, Vec<LedgerId>)>;

/// Returns a way to ask where the replicas among `names` stand. Those that are silent are left out.
pub fn standings(dir: &NetworkDir, names: &[NodeName]) -> impl AsyncFn() -> ReplicaTips + use<> {
    let replicas = Replica::among(dir.network(), dir.dialer(), names);
    async move || ask_standings(&replicas).await
}

/// Returns a way to read the clocks of the replicas among `names`. Those that are silent are left out.
pub fn clocks(dir: &NetworkDir, names: &[NodeName]) -> impl AsyncFn() -> Vec<ClockReading> + use<> {
    let replicas = Replica::among(dir.network(), dir.dialer(), names);
    async move || {
        join_all(replicas.iter().map(Replica::clock)).await.into_iter().flatten().collect()
    }
}

async fn ask_standings(replicas: &[Replica]) -> ReplicaTips {
    let answers = replicas.iter().map(async |it| Some((it.name, it.standing().await?)));
    join_all(answers).await.into_iter().flatten().collect()
}

/// Reads the replicas among `names`, which should be all that are honest and alive. Unless some
/// are `partitioned`, it gives those that are behind half a minute to catch up.
/// It reads only what `archive` lacks.
///
/// A replica may take a throttled user's request long after that user has left. So after hostile
/// users, a reading during which a lane moved is continued once the replicas are at rest again.
pub async fn survey(
    archive: Arc<Archive>,
    names: &[NodeName],
    partitioned: bool,
) -> Result<LedgerContents> {
    let replicas = Replica::among(&archive.network, &archive.dialer, names);
    if archive.unrecorded.is_empty() {
        let standings = settle(&replicas, 1, partitioned).await;
        return Ok(LedgerContents::join(
            [read(&archive, &replicas, standings, partitioned).await?],
        ));
    }
    let mut further_readings = 1..READINGS_AFTER_ABUSE;
    loop {
        let before = settle(&replicas, LOOKS_AFTER_ABUSE, partitioned).await;
        let contents = read(&archive, &replicas, before.clone(), partitioned).await?;
        let contents = LedgerContents::join([contents]);
        let after = ask_standings(&replicas).await;
        let is_still = |id| newest(&before, id).map(lanes) == newest(&after, id).map(lanes);
        if archive.network.ledgers().all(is_still) || further_readings.next().is_none() {
            return Ok(contents);
        }
        *archive.flaws.lock() = contents.flaws;
        for (place, ledger) in archive.ledgers.iter().zip(contents.ledgers) {
            *place.lock().await = ledger;
        }
    }
}

/// Reads only the ledgers that `archive` does not leave out, as a part for [`LedgerContents::join`].
pub async fn survey_part(archive: Arc<Archive>, names: &[NodeName]) -> Result<LedgerContents> {
    let mut replicas = Replica::among(&archive.network, &archive.dialer, names);
    replicas.retain(|replica| !archive.captured.contains(&replica.ledger));
    let standings = settle(&replicas, 1, false).await;
    let mut part = read(&archive, &replicas, standings, false).await?;
    part.ledgers.retain(|ledger| !archive.captured.contains(&ledger.id));
    Ok(part)
}

/// Where the replicas stand once `needed` looks in a row have found them at rest, or time is up.
async fn settle(replicas: &[Replica], needed: u32, partitioned: bool) -> ReplicaTips {
    let (mut standings, mut looks) = (ask_standings(replicas).await, 0);
    for _ in 0..SETTLING.0 {
        sleep(SETTLING.1).await;
        let before = std::mem::replace(&mut standings, ask_standings(replicas).await);
        let is_level = |replica: &Replica| {
            let now = newest(&standings, replica.ledger).map(lanes);
            // Both looks count. A replica may begin to rebuild a damaged store between the two.
            let level = [&before, &standings]
                .iter()
                .all(|look| look.get(&replica.name).map(|(header, _)| lanes(header)) == now);
            now.is_some()
                && (level || partitioned && newest(&before, replica.ledger).map(lanes) == now)
        };
        looks = if replicas.iter().all(is_level) { looks + 1 } else { 0 };
        if looks == needed {
            break;
        }
    }
    standings
}

async fn read(
    archive: &Arc<Archive>,
    replicas: &[Replica],
    standings: ReplicaTips,
    partitioned: bool,
) -> Result<LedgerContents> {
    let answering = |it: &&Replica| standings.contains_key(&it.name);
    for silent in replicas.iter().filter(|it| !partitioned && !answering(it)) {
        archive.flaws.lock().add(Promise::Readable, || format!("{} does not answer", silent.name));
    }
    let replicas = replicas.iter().filter(answering).cloned().collect();
    let survey = Arc::new(Survey {
        archive: archive.clone(),
        replicas,
        standings,
        evidence: Mutex::default(),
        unread: Mutex::default(),
    });
    let ledgers = archive.network.ledgers().map(|id| tokio::spawn(survey.clone().ledger(id)));
    let ledgers = try_join_all(ledgers).await?;
    let (evidence, flaws) = (take(&mut *survey.evidence.lock()), take(&mut *archive.flaws.lock()));
    let unread = take(&mut *survey.unread.lock());
    Ok(LedgerContents { ledgers, evidence, flaws, unread })
}

fn newest(standings: &ReplicaTips, ledger: LedgerId) -> Option<&Header> {
    let headers = standings.values().map(|(header, _)| header);
    headers.filter(|header| header.ledger == ledger).max_by_key(|header| header.height)
}

/// Balances change only when this does.
pub(super) fn lanes(header: &Header) -> (Vec<(LedgerId, TreeHead)>, &[TreeHead]) {
    (header.lanes().collect(), &header.applied)
}

struct Survey {
    archive: Arc<Archive>,
    replicas: Vec<Replica>,
    standings: ReplicaTips,
    evidence: Mutex<BTreeMap<Digest, Evidence>>,
    unread: Mutex<Vec<String>>,
}

impl Survey {
    /// The result, or else a flaw on the record.
    fn unless_flawed<T>(&self, who: impl std::fmt::Display, result: Result<T>) -> Option<T> {
        let note = |error| {
            self.archive.flaws.lock().add(Promise::Readable, || format!("{who}: {error:#}"));
        };
        result.map_err(note).ok()
    }

    /// The result, or else a note that the auditor's copy of `what` has a gap.
    fn unless_unread<T>(&self, what: impl std::fmt::Display, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.unread.lock().push(format!("{what}: {error:#}"))).ok()
    }

    fn tip(&self, replica: &Replica) -> &Header {
        &self.standings[&replica.name].0
    }

    async fn ledger(self: Arc<Self>, id: LedgerId) -> Ledger {
        let mut ledger = take(&mut *self.archive.ledgers[id.index()].lock().await);
        if self.archive.captured.contains(&id) {
            return ledger;
        }
        let mut replicas = self.replicas.clone();
        replicas.retain(|replica| replica.ledger == id);
        replicas.sort_by_key(|replica| std::cmp::Reverse(self.tip(replica).height));
        let tip = replicas.first().map(|it| self.tip(it)).context("no replica answers");
        let Some(tip) = self.unless_unread(format!("ledger/{id}"), tip) else { return ledger };
        let agent = replicas.first().filter(|it| it.is_agent).cloned();
        let witnesses = replicas
            .iter()
            .filter(|it| !it.is_agent)
            .map(|it| tokio::spawn(self.clone().witness(it.clone())));
        let witnesses = Vec::from_iter(witnesses);

        // If a replica fails, the next one continues from there.
        let mut read = Ok(());
        for replica in &replicas {
            read = self.archive.read_chain(replica, tip, &mut ledger).await;
            if read.is_ok() {
                break;
            }
        }
        self.unless_unread(format!("ledger/{id}"), read);
        replicas.retain(|replica| lanes(self.tip(replica)) == lanes(tip));
        for (destination, head) in tip.lanes() {
            let lane = Lane { source: id, destination };
            let known = &mut ledger.outboxes[destination.index()];
            self.unless_unread(
                format!("lane {lane}"),
                outbox::extend(&replicas, lane, head, known).await,
            );
        }
        ledger.witnesses = join_all(witnesses).await.into_iter().flatten().flatten().collect();
        if let Some(agent) = agent {
            self.unless_unread(format!("database/{id}"), self.database(&agent, &mut ledger).await);
        }
        ledger
    }

    /// Reads the tables of an agent's database or the logs of a sealer's chain, and what that node relies on.
    async fn database(&self, agent: &Replica, ledger: &mut Ledger) -> Result<()> {
        let (archive, id) = (&self.archive, ledger.id);
        let mut tables = match archive.network.ledger(id).map(|it| it.kind) {
            Some(LedgerKind::Evm) => chain_logs::read(&archive.dir, id).await?,
            _ => {
                Tables::read(&archive.network, id, &crate::database::url(&archive.dir, id)?).await?
            }
        };
        ledger.trusted.append(&mut tables.checkpoints);
        let after = agent.standing().await.context("the agent does not answer")?;
        anyhow::ensure!(
            lanes(&after.0) == lanes(self.tip(agent)),
            "its lanes moved while it was read"
        );
        for source in archive.network.ledgers().filter(|&source| source != id) {
            ledger.inboxes[source.index()].frozen = after.1.contains(&source);
            let certificates = agent.trusted_certificates(source).await?;
            ledger.trusted.extend(certificates.into_iter().map(|it| it.checkpoint));
        }
        let unrecorded =
            tables.sends.iter().filter(|row| archive.unrecorded.contains(&row.message.from));
        // The tables are read whole, so this replaces what an earlier reading found.
        ledger.unrecorded.clear();
        ledger.unrecorded.extend(unrecorded.filter_map(|row| {
            let lane = Lane { source: id, destination: row.destination };
            Some((MessageId { lane, sequence: row.sequence? }, row.message.body))
        }));
        let evidence = agent.evidence().await?;
        self.evidence.lock().extend(evidence.into_iter().map(|it| (it.id(), it)));
        let (balances, limits) = (Some(take(&mut tables.balances)), agent.limits().await?);
        ledger.witnesses = vec![ReplicaReport {
            name: agent.name,
            first: 1,
            headers: Vec::new(),
            balances,
            limits,
        }];
        ledger.tables = Some(tables);
        Ok(())
    }

    async fn witness(self: Arc<Self>, replica: Replica) -> Option<ReplicaReport> {
        self.unless_flawed(replica.name, self.question(&replica).await)
    }

    async fn question(&self, replica: &Replica) -> Result<ReplicaReport> {
        let (tip, id) = (self.tip(replica), replica.ledger);
        let balances = replica.balances(self.archive.network.file().assets.len() as u16).await?;
        let limits = replica.limits().await?;
        let after = ask_standings(std::slice::from_ref(replica)).await;
        let at_rest = [newest(&after, id), newest(&self.standings, id)]
            .iter()
            .all(|other| other.is_none_or(|other| lanes(other) == lanes(tip)));
        let evidence = replica.evidence().await?;
        self.evidence.lock().extend(evidence.into_iter().map(|it| (it.id(), it)));

        let mut attempts = 1..ATTEMPTS;
        let (first, headers) = loop {
            let first = replica.first_held(tip.height.0.max(1)).await?;
            match self.header_digests(replica, first..tip.height.0 + 1).await {
                // It pruned the oldest while they were being read.
                Err(_) if replica.first_held(tip.height.0.max(1)).await? > first => {}
                // It has rebuilt a damaged store from a snapshot, and is yet to backfill the history.
                Err(error) if is_not_found(&error) && attempts.next().is_some() => {
                    sleep(BETWEEN_ATTEMPTS).await;
                }
                headers => break (first, headers?),
            }
        };
        let balances = at_rest.then_some(balances);
        Ok(ReplicaReport { name: replica.name, first, headers, balances, limits })
    }

    async fn header_digests(&self, replica: &Replica, heights: Range<u64>) -> Result<Vec<Digest>> {
        let id = replica.ledger;
        let digest = |block| {
            let examiner = self.archive.examiner.clone();
            let header = spawn_blocking(move || examiner.header(id, &block));
            async { Ok(header.await??.digest()) }
        };
        replica.blocks(heights, false).map_ok(digest).try_buffered(IN_PARALLEL).try_collect().await
    }
}
