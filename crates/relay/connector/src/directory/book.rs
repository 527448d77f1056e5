//! One process's address records: their file, and the look-up of those that it lacks.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, future::ready, stream};
use parking_lot::Mutex;
use tidewater_net::{
    Contact, Dialer, Locator, Network, async_trait, checksummed_file, durable_file,
};
use tidewater_protocol::{AddressRecord, Decode, Digest, Encode, VerifyingKey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::records::{Records, Refusal};
use crate::pb::{RecordsRequest, directory_client::DirectoryClient};

const FILE_VERSION: u16 = 1;
/// A look-up ends with this many answers. One from an honest node is enough.
const ANSWERS: usize = 4;
/// The most nodes that a look-up dials at once, and in all.
const CONCURRENT_DIALS: usize = 5;
const MAX_DIALS: usize = 16;
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a client's failed dial waits for the process's first look-up.
const FIRST_LOOKUP_WAIT: Duration = Duration::from_millis(700);
/// The bound on an answer, which fits several thousand records.
const MAX_REPLY_BYTES: usize = 1 << 20;
/// The pause after a look-up begins at this, and doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// A client learns of a move in no other way.
const LONGEST_CLIENT_PAUSE: Duration = Duration::from_secs(2);
/// A node is told of each move, so it needs look-ups only for those before its start.
const LONGEST_NODE_PAUSE: Duration = Duration::from_secs(64);

/// The addresses that nodes have announced. Clones share them.
#[derive(Clone)]
pub struct AddressBook(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub network: Network,
    pub records: Mutex<Records>,
    /// The dialer without a locator.
    plain: Dialer,
    /// The file, which is locked while it is written.
    file: Mutex<PathBuf>,
    is_client: bool,
    /// When the next look-up may begin, and the pause after that one.
    schedule: Mutex<(Instant, Duration)>,
    /// The last look-up's answers. A record is verified only once its node fails to answer.
    answers: Mutex<Vec<BTreeMap<VerifyingKey, AddressRecord>>>,
    has_looked_up: watch::Sender<bool>,
}

impl AddressBook {
    /// Opens the book of a replica, an agent or a validator, which keeps it in `file`.
    pub fn of_node(network: &Network, dialer: Dialer, file: PathBuf) -> io::Result<Self> {
        let stored = checksummed_file::read(&file, FILE_VERSION)?;
        Ok(Self::new(network, dialer, file, stored.unwrap_or_default(), false))
    }

    /// Opens the book of a process that serves no node. It works without a readable or writable `file`.
    pub fn of_client(network: &Network, dialer: Dialer, file: PathBuf) -> Self {
        let stored = checksummed_file::read(&file, FILE_VERSION).unwrap_or_else(|error| {
            tracing::warn!(%error, "the stored addresses are ignored");
            None
        });
        Self::new(network, dialer, file, stored.unwrap_or_default(), true)
    }

    fn new(
        network: &Network,
        plain: Dialer,
        file: PathBuf,
        stored: Vec<AddressRecord>,
        is_client: bool,
    ) -> Self {
        let mut records = Records::new(network.id());
        // The clock may be wrong now, and their times were checked when they were taken.
        stored.into_iter().for_each(|it| _ = records.insert(it, u64::MAX));
        Self(Arc::new(Shared {
            network: network.clone(),
            records: records.into(),
            plain,
            file: file.into(),
            is_client,
            schedule: (Instant::now(), FIRST_PAUSE).into(),
            answers: Mutex::default(),
            has_looked_up: watch::Sender::new(false),
        }))
    }

    /// The book's dialer, which follows the nodes that move.
    pub fn dialer(&self) -> Dialer {
        self.0.plain.clone().with_locator(Arc::new(self.clone()))
    }

    /// Verifies and takes `record`, and returns whether it is new. If so, it writes the file.
    pub(super) async fn take(&self, record: AddressRecord) -> Result<bool, Refusal> {
        let AddressRecord { key, endpoint, .. } = record.clone();
        let is_new = self.0.records.lock().insert(record, now_ms())?;
        if is_new {
            tracing::debug!(%key, endpoint, "a node has announced its address");
            let shared = self.0.clone();
            _ = tokio::task::spawn_blocking(move || shared.save()).await;
        }
        Ok(is_new)
    }

    fn is_lookup_due(&self) -> bool {
        let (now, mut schedule) = (Instant::now(), self.0.schedule.lock());
        let (due, pause) = *schedule;
        if now >= due {
            let longest = if self.0.is_client { LONGEST_CLIENT_PAUSE } else { LONGEST_NODE_PAUSE };
            *schedule = (now + pause, longest.min(2 * pause));
        }
        now >= due
    }
}

impl Shared {
    /// A failure is only logged, since other nodes have the records too.
    fn save(&self) {
        let file = self.file.lock();
        let records = Vec::from_iter(self.records.lock().iter().cloned());
        let contents = checksummed_file::encode(FILE_VERSION, &records);
        if let Err(error) = durable_file::create_public(&file, &contents) {
            tracing::debug!(%error, file = %file.display(), "cannot keep the announced addresses");
        }
    }

    /// Asks some nodes, drawn at random, for their records.
    async fn ask_around(self: Arc<Self>) {
        let (mut nodes, salt) = (self.network.latest().contacts(), (now_ms(), std::process::id()));
        nodes.sort_by_cached_key(|it| Digest::of(&(salt, it.identity).to_bytes()));
        let dialer = self.plain.clone().with_locator(self.clone());
        let calls = Vec::from_iter(nodes.into_iter().take(MAX_DIALS).map(|it| ask(&dialer, it)));
        let answers = stream::iter(calls).buffer_unordered(CONCURRENT_DIALS).filter_map(ready);
        let answers = answers.take(ANSWERS).take_until(sleep(LOOKUP_TIMEOUT));
        let keep = |answer| {
            let mut kept = self.answers.lock();
            kept.insert(0, answer);
            kept.truncate(ANSWERS);
            ready(())
        };
        answers.for_each(keep).await;
        self.has_looked_up.send_replace(true);
    }
}

async fn ask(dialer: &Dialer, node: Contact) -> Option<BTreeMap<VerifyingKey, AddressRecord>> {
    let client = DirectoryClient::new(dialer.channel(&node));
    let reply = client.max_decoding_message_size(MAX_REPLY_BYTES).records(RecordsRequest {}).await;
    let records = reply.ok()?.into_inner().records.into_iter().flat_map(AddressRecord::from_bytes);
    Some(records.map(|it| (it.key, it)).collect())
}

/// The locator of the look-ups themselves, which asks nobody.
impl Locator for Shared {
    fn endpoint(&self, node: &VerifyingKey) -> Option<String> {
        self.records.lock().get(node).map(|it| it.endpoint.clone())
    }
}

#[async_trait]
impl Locator for AddressBook {
    fn endpoint(&self, node: &VerifyingKey) -> Option<String> {
        self.0.endpoint(node)
    }

    async fn look_up(&self, node: &VerifyingKey) -> Option<String> {
        if self.is_lookup_due() {
            tokio::spawn(self.0.clone().ask_around());
        }
        // A command may dial only once. Later dials do not wait, so a dead node still fails quickly.
        if self.0.is_client {
            let mut has_looked_up = self.0.has_looked_up.subscribe();
            _ = tokio::time::timeout(FIRST_LOOKUP_WAIT, has_looked_up.wait_for(|it| *it)).await;
        }
        let mut offered =
            Vec::from_iter(self.0.answers.lock().iter_mut().filter_map(|it| it.remove(node)));
        offered.sort_by_key(|it| std::cmp::Reverse(it.time_ms));
        for record in offered {
            _ = self.take(record).await;
        }
        self.endpoint(node)
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64)
}
