//! Webhooks: each is a cursor over the ledger's credits, which are posted in order and at least once
//! (docs/building/statements.md).
//!
//! The cursor moves only after the receiver has taken an event. It is written without a sync, since
//! losing it only repeats events. No event is ever given up, so a receiver that fails holds up its own
//! webhook, and nothing else.

mod endpoint;

use std::convert::Infallible;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_ledger_state::Body;
use tidewater_net::{Gauge, Labelled};
use tidewater_protocol::{Digest, Encode, Height, LedgerId, Register};
use tokio::time::sleep;

use self::endpoint::Endpoint;
use crate::config::Webhook;
use crate::context::Archive;
use crate::store::Progress;
use crate::{Bookmark, Entry, EntryOutcome, Error, Gap, Query, timestamp};

/// The pause after a failed attempt begins at the first of these, and doubles up to the second.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// How many rows are read at once.
const PAGE_ENTRIES: u32 = 256;

/// The JSON forms of what a statement lists. They are the gateway's, so that one parser reads both.
#[derive(Clone, Copy)]
pub struct JsonForms {
    /// The form of a row.
    pub entry: fn(&Entry, &Register) -> Value,
    /// The form of a gap.
    pub gap: fn(&Gap) -> Value,
}

/// The sender of one webhook.
pub struct Sender<'a> {
    archive: &'a Archive,
    config: &'a Webhook,
    endpoint: Endpoint,
    forms: JsonForms,
    failures: Gauge,
    position: Gauge,
}

impl<'a> Sender<'a> {
    /// The senders of all the webhooks in the archive's configuration.
    pub fn all(archive: &'a Archive, forms: JsonForms) -> Result<Vec<Self>, Error> {
        let (metrics, webhooks) = (&archive.metrics, &archive.config.webhooks);
        let failures: Labelled<Gauge> =
            metrics.labelled("archive_webhook_failures", "Failed attempts at the current event");
        let positions: Labelled<Gauge> =
            metrics.labelled("archive_webhook_position", "The messages that it is done with");
        let store = archive.store.reader().id()?;
        let sender = |(index, config): (usize, &'a Webhook)| {
            let unusable = |why| Error::Webhook(config.name.clone(), why);
            if webhooks[..index].iter().any(|it| it.name == config.name) {
                return Err(unusable("another has the same `name`".into()));
            }
            // Another store counts its rows otherwise, so that position would skip credits.
            if config.after.is_some_and(|it| it.store != store) {
                let why = "its `after` is another store's cursor: remove it, or take a new one from a statement";
                return Err(unusable(why.into()));
            }
            let (endpoint, label) =
                (Endpoint::new(config).map_err(unusable)?, vec![("name", config.name.clone())]);
            let [failures, position] =
                [&failures, &positions].map(|it| it.get_or_create(&label).clone());
            Ok(Self { archive, config, endpoint, forms, failures, position })
        };
        webhooks.iter().enumerate().map(sender).collect()
    }

    pub async fn run(self) -> Result<Infallible, Error> {
        let (Archive { store, network, .. }, name) = (self.archive, self.config.name.clone());
        let saved = store.blocking(move |it| it.reader().webhook_progress(&name)).await?;
        let mut cursor = self.archive.cursor.subscribe();
        let position = self.config.after.unwrap_or_default().position;
        let mut progress = saved.unwrap_or(Progress { position, height: Height(0) });
        loop {
            cursor.mark_unchanged();
            let (account, start) = (self.config.account, Bookmark::at(progress.position));
            let query = Query { account, start, limit: PAGE_ENTRIES, ..Query::default() };
            let read = store.blocking(move |store| {
                let reader = store.reader();
                Ok((reader.missed_from(progress.height)?, reader.search(&query)?))
            });
            let (missed, page) = read.await?;
            for (height, gaps) in missed {
                let time_ms = gaps.iter().map(|it| it.period.end - 1).max().unwrap_or_default();
                let data = json!({ "gaps": Vec::from_iter(gaps.iter().map(self.forms.gap)) });
                self.deliver("credits.missed", &gaps, time_ms, data).await;
                progress.height = height.next();
                self.save(progress).await?;
            }
            for entry in page.entries.iter().filter(|it| is_credit(it, store.ledger())) {
                let data = (self.forms.entry)(entry, network.latest().register());
                self.deliver("credit", &(entry.id, &entry.body), entry.time_ms, data).await;
                progress.position = entry.position + 1;
                self.save(progress).await?;
            }
            if progress.position < page.next.position {
                progress.position = page.next.position;
                self.save(progress).await?;
            }
            self.position.set(progress.position as i64);
            if !page.has_more {
                _ = cursor.changed().await;
            }
        }
    }

    /// Posts an event until the receiver takes it. Its id depends only on its `subject`, so a credit has
    /// the same id in an archive that begins anew, and on both branches of a fork.
    async fn deliver(&self, kind: &str, subject: &impl Encode, time_ms: u64, data: Value) {
        let named = (self.archive.network.id(), subject).to_bytes();
        let id = format!("msg_{:.32}", Digest::tagged("tidewater/webhook/1", &named));
        let body =
            json!({ "type": kind, "timestamp": timestamp(time_ms), "data": data }).to_string();
        let mut pause = FIRST_PAUSE;
        while let Err(why) = self.endpoint.post(&id, &body).await {
            let name = &self.config.name;
            tracing::warn!(name, id, why, "a webhook's receiver has not taken an event");
            self.failures.inc();
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        self.failures.set(0);
    }

    async fn save(&self, progress: Progress) -> Result<(), Error> {
        let name = self.config.name.clone();
        self.position.set(progress.position as i64);
        self.archive.store.blocking(move |it| it.set_webhook_progress(&name, progress)).await
    }
}

/// Whether `entry` is a transfer or a refund that `ledger` has credited.
fn is_credit(entry: &Entry, ledger: LedgerId) -> bool {
    entry.id.lane.destination == ledger
        && entry.outcome == EntryOutcome::Delivered
        && Body::parse(&entry.body).is_some_and(|it| it.content.value().is_some())
}
