//! Webhooks: each is a cursor over the ledger's credits, which are posted in order and at least once
//! (docs/building/statements.md).
//!
//! The cursor moves only after the receiver has taken an event. It is written without a sync, since
//! losing it only repeats events. No event is ever given up, so a receiver that fails holds up its own
//! webhook, and nothing else.
//!
//! A credit that the ledger's books lack is deferred, so it holds up no other.
//!
//! After a fork the cursor goes back to the first abandoned row. Every credit from there on is withdrawn,
//! since one may have been posted although the cursor had not passed it. A store that was lost can withdraw
//! nothing, so the receiver is also told of each recovery.

mod endpoint;

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_ledger_state::Body;
use tidewater_net::{Gauge, Labelled, Network};
use tidewater_protocol::{AccountAddress, Digest, Encode, Era, Height, LedgerId, Register};
use tokio::time::sleep;

use self::endpoint::{Endpoint, Failure};
use crate::config::Webhook;
use crate::context::Archive;
use crate::store::{Abandoned, Progress};
use crate::{
    Bookmark, Entry, EntryOutcome, Error, Gap, Query, literal_address, read_account_on, timestamp,
};

/// The pause after a failed attempt begins at the first of these, and doubles up to the second.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// The longest pause that a receiver gets by asking for it.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// How many rows are read at once.
const PAGE_ENTRIES: u32 = 256;
/// The most gaps in one event, which keeps it under 16 KiB.
const EVENT_GAPS: usize = 64;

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
        let sender = |(index, config): (usize, &'a Webhook)| {
            let unusable = |why| Error::Webhook(config.name.clone(), why);
            if webhooks[..index].iter().any(|it| it.name == config.name) {
                return Err(unusable("another has the same `name`".into()));
            }
            let (endpoint, label) =
                (Endpoint::new(config).map_err(unusable)?, vec![("name", config.name.clone())]);
            let [failures, position] =
                [&failures, &positions].map(|it| it.get_or_create(&label).clone());
            archive.monitor.add_webhook(&failures);
            Ok(Self { archive, config, endpoint, forms, failures, position })
        };
        webhooks.iter().enumerate().map(sender).collect()
    }

    /// The account whose credits it gets, if not every one's. How that is written depends on the ledger.
    async fn account(&self) -> Result<Option<AccountAddress>, Error> {
        let Some(text) = &self.config.account else { return Ok(None) };
        let (mut network, ledger) = (self.archive.network.latest(), self.archive.config.ledger);
        while network.ledger(ledger).is_none() {
            network = network.await_growth().await;
        }
        let unusable = |why| Error::Webhook(self.config.name.clone(), format!("`account`: {why}"));
        read_account_on(&network, ledger, text).map(Some).map_err(unusable)
    }

    /// Posts events. It ends only once the receiver has taken the last withdrawal after a fork.
    pub async fn run(self) -> Result<(), Error> {
        let (Archive { store, .. }, name) = (self.archive, self.config.name.clone());
        let saved = store.blocking(move |it| it.reader().webhook_progress(&name)).await?;
        let mut cursor = self.archive.cursor.subscribe();
        let mut progress = match saved {
            Some(saved) => saved,
            None => Progress {
                position: self.first_position().await?,
                height: Height(0),
                withdraws: false,
            },
        };
        let mut told_era = Era(0);
        let account = self.account().await?;
        'pages: loop {
            let abandoned = cursor.borrow_and_update().abandoned;
            if let Some(it) = abandoned.filter(|_| !progress.withdraws) {
                (progress.position, progress.withdraws) =
                    (progress.position.min(it.first_row), true);
            }
            if abandoned.is_none() {
                told_era = self.tell_of_recovery(told_era).await;
                self.post_deferred().await?;
            }
            let start = Bookmark::at(progress.position);
            let literal = self.config.account.as_ref().zip(account).and_then(|(text, it)| {
                literal_address(self.archive.network.latest().register(), store.ledger(), text, &it)
            });
            let query = Query { account, literal, start, limit: PAGE_ENTRIES, ..Query::default() };
            let read = store.blocking(move |store| {
                let reader = store.reader();
                let forked_ms = abandoned.map(|it| reader.time_at(it.first_row)).transpose()?;
                Ok((
                    reader.missed_from(progress.height)?,
                    reader.search(&query)?,
                    forked_ms.flatten(),
                ))
            });
            let (missed, page, forked_ms) = read.await?;
            // Withdrawals cannot wait, and the archive that follows a fork has every credit again.
            if page.is_one_spelling && !self.config.one_spelling && abandoned.is_none() {
                self.await_addresses().await;
                continue;
            }
            for (height, gaps) in missed {
                for gaps in gaps.chunks(EVENT_GAPS) {
                    let time_ms = gaps.iter().map(|it| it.period.end - 1).max().unwrap_or_default();
                    let data = json!({ "gaps": Vec::from_iter(gaps.iter().map(self.forms.gap)) });
                    self.deliver("credits.missed", self.id_of(&gaps.to_vec()), time_ms, data).await;
                }
                progress.height = height.next();
                self.save(progress).await?;
            }
            for entry in page.entries.iter().filter(|it| is_credit(it, store.ledger())) {
                if cursor.borrow().abandoned != abandoned {
                    continue 'pages;
                }
                let mut data = (self.forms.entry)(entry, self.await_asset(entry).await.register());
                let id = self.id_of(&(entry.id, &entry.body));
                match abandoned {
                    // A recovered row has a later position than its block's.
                    Some(Abandoned { first_row, time_ms, .. })
                        if first_row <= entry.position && forked_ms <= Some(entry.time_ms) =>
                    {
                        // A later archive may post this credit again, and withdraw it again.
                        let own_id = self.id_of(&(entry.id, &entry.body, time_ms));
                        data["credit_id"] = id.into();
                        self.deliver("credit.withdrawn", own_id, time_ms, data).await;
                    }
                    _ if entry.outcome == EntryOutcome::Unposted => {
                        let (name, entry) = (self.config.name.clone(), entry.clone());
                        store.blocking(move |it| it.defer(&name, &entry)).await?
                    }
                    _ => self.deliver("credit", id, entry.time_ms, data).await,
                }
                progress.position = entry.position + 1;
                self.save(progress).await?;
            }
            if progress.position < page.next.position {
                progress.position = page.next.position;
                self.save(progress).await?;
            }
            self.position.set(progress.position as i64);
            match (page.has_more, abandoned) {
                (true, _) => {}
                (false, Some(_)) => return Ok(()),
                (false, None) => _ = cursor.changed().await,
            }
        }
    }

    /// Posts the credits that were unposted when the cursor passed them, and are in the books now.
    async fn post_deferred(&self) -> Result<(), Error> {
        let store = &self.archive.store;
        loop {
            let name = self.config.name.clone();
            let read = store.blocking(move |it| it.reader().posted_deferral(&name));
            let Some(entry) = read.await? else { return Ok(()) };
            let data = (self.forms.entry)(&entry, self.await_asset(&entry).await.register());
            self.deliver("credit", self.id_of(&(entry.id, &entry.body)), entry.time_ms, data).await;
            let name = self.config.name.clone();
            store.blocking(move |it| it.end_deferral(&name, &entry)).await?;
        }
    }

    /// Posts an event if the archive has read into a later era than `told`. Returns the era that it is in.
    async fn tell_of_recovery(&self, told: Era) -> Era {
        let last =
            self.archive.cursor.borrow().last.as_ref().map(|it| (it.header.era, it.header.time_ms));
        let Some((era, time_ms)) = last.filter(|(era, _)| *era > told) else { return told };
        let id = self.id_of(&(self.archive.store.ledger(), era));
        self.deliver("ledger.recovered", id, time_ms, json!({ "era": era.0 })).await;
        era
    }

    /// Where a new name begins. A store that counts its rows otherwise would skip credits from there.
    async fn first_position(&self) -> Result<u64, Error> {
        let (Archive { store, freshness, .. }, after) =
            (self.archive, self.config.after.unwrap_or_default());
        let why = "its `after` is another store's cursor, or this one was put back from a copy: \
            remove it, or take a new one from a statement";
        loop {
            match freshness.has_place(store, after).await? {
                Some(true) => return Ok(after.position),
                Some(false) => return Err(Error::Webhook(self.config.name.clone(), why.into())),
                // No more rows will be read, so this is behind all of them.
                None if self.archive.cursor.borrow().abandoned.is_some() => return Ok(u64::MAX),
                None => {}
            }
        }
    }

    /// Waits until the ledger vouches for its addresses. The cursor stays, so no credit is passed over.
    async fn await_addresses(&self) {
        tracing::warn!(
            name = self.config.name,
            "a webhook waits, since the ledger may accept other spellings of its `account`: see \
             \"An account's addresses\" in docs/building/statements.md"
        );
        self.failures.set(1);
        let mut cursor = self.archive.cursor.subscribe();
        _ = cursor
            .wait_for(|it| it.abandoned.is_some() || self.archive.store.knows_addresses())
            .await;
        self.failures.set(0);
    }

    /// Returns the network once it has the asset of the credit `entry`. A receiver books an event once, so
    /// a later one could not correct its amount.
    async fn await_asset(&self, entry: &Entry) -> Network {
        let value = Body::parse(&entry.body).and_then(|it| it.content.value());
        let mut network = self.archive.network.latest();
        while value.is_some_and(|(asset, _)| network.register().asset(asset).is_none()) {
            tracing::warn!(
                name = self.config.name,
                "a webhook waits until a ledger shows an asset's admission"
            );
            self.failures.set(1);
            network = network.await_growth().await;
        }
        network
    }

    /// An event's id. It depends only on its `subject`, so a credit has the same id in an archive that
    /// begins anew, and on both branches of a fork.
    fn id_of(&self, subject: &impl Encode) -> String {
        let named = (self.archive.network.id(), subject).to_bytes();
        format!("msg_{:.32}", Digest::tagged("tidewater/webhook/1", &named))
    }

    /// Posts an event until the receiver takes it.
    async fn deliver(&self, kind: &str, id: String, time_ms: u64, data: Value) {
        let body =
            json!({ "type": kind, "timestamp": timestamp(time_ms), "data": data }).to_string();
        let mut pause = FIRST_PAUSE;
        while let Err(Failure { why, retry_after }) = self.endpoint.post(&id, &body).await {
            let name = &self.config.name;
            tracing::warn!(name, id, why, "a webhook's receiver has not taken an event");
            self.failures.inc();
            sleep(retry_after.clamp(pause, LONGEST_WAIT)).await;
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

/// Whether `entry` is a transfer or a refund that `ledger` has signed for.
fn is_credit(entry: &Entry, ledger: LedgerId) -> bool {
    entry.id.lane.destination == ledger
        && matches!(entry.outcome, EntryOutcome::Delivered | EntryOutcome::Unposted)
        && Body::parse(&entry.body).is_some_and(|it| it.content.value().is_some())
}
