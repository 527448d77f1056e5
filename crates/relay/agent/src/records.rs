//! The agent's records in the connector's store: their logs, their format, and reading them.
//!
//! A record is a version byte, a canonical encoding and an HMAC-SHA-256 tag. The tag covers the
//! record's key and the ledger's genesis, so a connector cannot alter or move one. It can lose one,
//! or present one from a step that failed, which the restore check catches if a signature depends on it.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ring::hmac;
use tidewater_connector::api::{
    Connector, ConnectorError, LoadReply, LoadRequest, LogPrefix, Record,
};
use tidewater_net::FairGate;
use tidewater_protocol::{Decode, DecodeError, Digest, Encode, LedgerId, Reader, SigningKey};
use tokio::runtime::Handle;

use crate::AgentError;

/// Up to version 2, a step's input had no seed, up to version 3 no windows, and up to version 4 no flags.
const VERSION: u8 = 5;
const FIRST_VERSION: u8 = 1;
const TAG_BYTES: usize = 32;
/// The bytes that one `Load` asks for.
const LOAD_BYTES: u32 = 4 << 20;
/// How long any call to the connector may take.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The reads for listed callers that the store makes at once. A step's own read waits behind them.
const CONCURRENT_READS: usize = 2;
/// What a caller is charged for one read, and for each byte of it. These are estimates of the work of
/// the store and of the steps' thread: a clock would also count the steps that run meanwhile.
const READ_COST: Duration = Duration::from_micros(300);
const BYTE_COST: Duration = Duration::from_nanos(8);

/// One of the agent's logs.
#[derive(Clone, Copy, Debug)]
pub enum Log {
    /// The input of each step since the snapshot before the last, by step.
    Steps,
    /// The one snapshot, at the step after which it was taken.
    Snapshots,
    /// The headers and events of all blocks that did anything, by height.
    Headers,
    /// The inputs of the steps that had a certificate, which [`Self::Steps`] leaves out. Receipts and
    /// the audit need them for as long as the headers.
    Deliveries,
    /// An earlier release's mark of a hold. It is only ever deleted, since a store may keep blocks for it.
    EarlierHold,
    /// The pages of messages to a destination, each at its last sequence number.
    Messages(LedgerId),
    /// The leaves of the same pages, at the same positions.
    Leaves(LedgerId),
    /// An earlier release's archive of what was applied from a source. It is only ever released.
    EarlierInbox(LedgerId),
}

impl Log {
    pub fn number(self) -> u32 {
        match self {
            Self::Steps => 0,
            Self::Snapshots => 1,
            Self::Headers => 2,
            Self::Deliveries => 3,
            Self::EarlierHold => 4,
            Self::Messages(destination) => 16 + 2 * u32::from(destination.0),
            Self::Leaves(destination) => 17 + 2 * u32::from(destination.0),
            Self::EarlierInbox(source) => (1 << 20) + u32::from(source.0),
        }
    }

    /// The records of this log below a position.
    pub fn before(self, before: u64) -> LogPrefix {
        LogPrefix { log: self.number(), before }
    }

    pub fn error(self, position: u64, problem: impl Into<String>) -> AgentError {
        AgentError::BadRecord { log: self.number(), position, problem: problem.into() }
    }
}

/// A record's encoding, for a caller that decodes it by its version.
pub struct Encoded(pub Bytes);

impl Decode for Encoded {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.take(reader.remaining()).map(Self)
    }
}

/// A connector, and the key that authenticates the records in it. Cloning is cheap.
#[derive(Clone)]
pub struct Records {
    pub connector: Arc<dyn Connector>,
    /// The key of new records, and then those that the agent's retired keys give.
    keys: Vec<hmac::Key>,
    /// The tags of the records that were written with a key that is lost.
    pub adopted: Arc<BTreeSet<Digest>>,
    /// False only for a copy that is read without its key.
    checks_tags: bool,
    /// The runtime on which the connector is called.
    runtime: Handle,
    reads: Arc<FairGate>,
}

/// Derives the key from a signature that is never shown. Ed25519 signatures are deterministic.
fn derive_key(key: &SigningKey, genesis: Digest) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &key.sign("tidewater/agent-records/1", &genesis.0).0)
}

/// Hashing the tag again makes the time of a comparison useless to a forger.
fn tag(key: &hmac::Key, log: Log, position: u64, data: &[u8]) -> Digest {
    let mut context = hmac::Context::with_key(key);
    context.update(&(log.number(), position).to_bytes());
    context.update(data);
    Digest::of(context.sign().as_ref())
}

impl Records {
    pub fn new(connector: Arc<dyn Connector>, key: &SigningKey, genesis: Digest) -> Self {
        let (keys, reads) =
            (vec![derive_key(key, genesis)], Arc::new(FairGate::new(CONCURRENT_READS)));
        Self {
            connector,
            keys,
            adopted: Arc::default(),
            checks_tags: true,
            runtime: Handle::current(),
            reads,
        }
    }

    /// Accepts every record. Nothing that it encodes may be stored.
    pub fn without_key(connector: Arc<dyn Connector>) -> Self {
        let key = SigningKey::from_seed([0; 32]);
        Self { checks_tags: false, ..Self::new(connector, &key, Digest::default()) }
    }

    /// Also accepts the records that were written with these `retired` keys.
    pub fn with_retired_keys(mut self, retired: &[SigningKey], genesis: Digest) -> Self {
        self.keys.extend(retired.iter().map(|key| derive_key(key, genesis)));
        self
    }

    pub fn encode(&self, log: Log, position: u64, value: &impl Encode) -> Record {
        let mut data = vec![VERSION];
        value.encode(&mut data);
        let tag = tag(&self.keys[0], log, position, &data);
        data.extend(tag.0);
        Record { log: log.number(), position, data: data.into() }
    }

    /// The tag that the current key gives each record of `log`, whatever tag it has.
    pub async fn tags_of(&self, log: Log) -> Result<Vec<Digest>, AgentError> {
        let (mut start, mut tags) = (0, Vec::new());
        loop {
            let request =
                LoadRequest { log: log.number(), start, max_records: 1024, max_bytes: LOAD_BYTES };
            for Record { position, data, .. } in
                with_timeout(self.connector.load(request)).await?.records
            {
                tags.push(tag(
                    &self.keys[0],
                    log,
                    position,
                    &data[..data.len().saturating_sub(TAG_BYTES)],
                ));
                start = start.max(position.saturating_add(1));
            }
            if start == request.start {
                return Ok(tags);
            }
        }
    }

    pub fn decode<T: Decode>(
        &self,
        log: Log,
        position: u64,
        mut data: Bytes,
    ) -> Result<T, AgentError> {
        let stored = Digest::of(&data.split_off(data.len().saturating_sub(TAG_BYTES)));
        let mut tags = self.keys.iter().map(|key| tag(key, log, position, &data));
        let problem = if data.is_empty()
            || self.checks_tags
                && !tags.any(|it| Digest::of(&it.0) == stored || self.adopted.contains(&it))
        {
            "is damaged, or was written with another key or network file".to_owned()
        } else if !(FIRST_VERSION..=VERSION).contains(&data[0]) {
            format!("has version {}, and this release reads version {VERSION}", data[0])
        } else {
            match T::from_bytes(data.slice(1..)) {
                Ok(value) => return Ok(value),
                Err(error) => format!("cannot be decoded: {error}"),
            }
        };
        Err(log.error(position, problem))
    }

    /// Reads up to `max_records` from `start` on, with their positions.
    pub async fn load<T: Decode>(
        &self,
        log: Log,
        start: u64,
        max_records: u32,
    ) -> Result<Vec<(u64, T)>, AgentError> {
        self.load_with_versions(log, start, max_records).await.map(without_versions)
    }

    /// Like [`load`](Self::load), with the version of each record.
    pub async fn load_with_versions<T: Decode>(
        &self,
        log: Log,
        start: u64,
        max_records: u32,
    ) -> Result<Vec<(u64, u8, T)>, AgentError> {
        let request = LoadRequest { log: log.number(), start, max_records, max_bytes: LOAD_BYTES };
        let reply = with_timeout(self.connector.load(request)).await?;
        self.decode_all(log, request, reply)
    }

    /// Whether `step` is known to be the store's last. Each step stores a record at its own number,
    /// which only a later step deletes.
    pub async fn ends_at(&self, step: u64) -> bool {
        let first_from = async |start| {
            let request = LoadRequest {
                log: Log::Steps.number(),
                start,
                max_records: 1,
                max_bytes: LOAD_BYTES,
            };
            let reply = with_timeout(self.connector.load(request)).await;
            reply.map(|it| it.records.first().map(|record| record.position))
        };
        first_from(step + 1).await == Ok(None) && first_from(step).await == Ok(Some(step))
    }

    fn decode_all<T: Decode>(
        &self,
        log: Log,
        request: LoadRequest,
        reply: LoadReply,
    ) -> Result<Vec<(u64, u8, T)>, AgentError> {
        let (mut least, mut values) = (request.start, Vec::new());
        for Record { position, data, .. } in reply.records {
            if position < least || values.len() == request.max_records as usize {
                return Err(log.error(position, "was returned out of order, or unasked"));
            }
            let version = data.first().copied().unwrap_or_default();
            values.push((position, version, self.decode(log, position, data)?));
            least = position + 1;
        }
        Ok(values)
    }

    /// Like [`load`](Self::load), for a thread that may block. The caller for whom that thread works is
    /// charged for the read, and the records are checked and decoded there.
    pub fn load_blocking<T: Decode>(
        &self,
        log: Log,
        start: u64,
        max_records: u32,
    ) -> Result<Vec<(u64, T)>, AgentError> {
        self.load_blocking_within(log, start, max_records, usize::MAX)
    }

    /// The same, for a caller that has room for only about `max_bytes`.
    pub fn load_blocking_within<T: Decode>(
        &self,
        log: Log,
        start: u64,
        max_records: u32,
        max_bytes: usize,
    ) -> Result<Vec<(u64, T)>, AgentError> {
        let max_bytes = max_bytes.clamp(1, LOAD_BYTES as usize) as u32;
        let request = LoadRequest { log: log.number(), start, max_records, max_bytes };
        let deadline = Instant::now() + CALL_TIMEOUT;
        let read = || {
            let (connector, (sender, receiver)) = (self.connector.clone(), mpsc::channel());
            self.runtime
                .spawn(async move { sender.send(with_timeout(connector.load(request)).await) });
            let reply = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let reply = reply.unwrap_or_else(|_| Err(timed_out()));
            let bytes: usize =
                reply.iter().flat_map(|it| &it.records).map(|it| it.data.len()).sum();
            (reply, READ_COST + BYTE_COST * bytes as u32)
        };
        let reply = self.reads.run(deadline, read).ok_or_else(timed_out)??;
        self.decode_all(log, request, reply).map(without_versions)
    }
}

fn without_versions<T>(values: Vec<(u64, u8, T)>) -> Vec<(u64, T)> {
    Vec::from_iter(values.into_iter().map(|(position, _, value)| (position, value)))
}

/// Makes a call to the connector fail if it takes too long.
pub async fn with_timeout<T>(
    call: impl Future<Output = Result<T, ConnectorError>>,
) -> Result<T, ConnectorError> {
    tokio::time::timeout(CALL_TIMEOUT, call).await.map_err(|_| timed_out())?
}

fn timed_out() -> ConnectorError {
    ConnectorError::Unavailable(format!("it gave no reply in {} s", CALL_TIMEOUT.as_secs()))
}
