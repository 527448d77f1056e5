//! The signatures of a header: this node's own, and those of as many other sealers as make a quorum.
//!
//! No signature is stored. Each sealer signs any header of its own history on request, so a header is
//! signed again when it is read, and the newest results are cached.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_connector::pb::{SealRequest, sealing_client::SealingClient};
use tidewater_net::tonic::Code;
use tidewater_net::{Channel, Contact, Dialer};
use tidewater_protocol::{
    Decode, Digest, Header, Signature, SignedHeader, SigningKey, VerifyingKey, quorum,
};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

/// How long the other sealers may take to sign one header.
pub const SEAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a sealer that could not be reached is asked again.
const RETRY: Duration = Duration::from_millis(100);
const CACHED_HEADERS: usize = 8192;
const MAX_REPLY_BYTES: usize = 1024;

type Signatures = Vec<(u16, Signature)>;

/// This node's key, and its connections to the ledger's other sealers. Cloning is cheap.
#[derive(Clone)]
pub struct Seals(Arc<Inner>);

struct Inner {
    key: SigningKey,
    index: u16,
    peers: Vec<Peer>,
    /// The signatures of some headers, by digest, and those digests in the order of their arrival.
    cache: Mutex<(BTreeMap<Digest, Signatures>, VecDeque<Digest>)>,
    runtime: Handle,
}

struct Peer {
    index: u16,
    key: VerifyingKey,
    client: SealingClient<Channel>,
}

impl Peer {
    /// Asks until the sealer has signed `digest`. `None` if it no longer has that header.
    async fn signature(&self, request: SealRequest, digest: Digest) -> Option<(u16, Signature)> {
        loop {
            match self.client.clone().seal(request).await {
                Ok(reply) => match Signature::from_bytes(reply.into_inner().signature) {
                    Ok(it) if self.key.verify_raw(&digest.0, &it).is_ok() => {
                        return Some((self.index, it));
                    }
                    _ => {
                        let (sealer, height) = (self.index, request.height);
                        tracing::warn!(sealer, height, "another sealer has a different header");
                        std::future::pending().await
                    }
                },
                Err(status) if status.code() == Code::NotFound => return None,
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}

impl Seals {
    /// `key` is that of the node at `index` among the ledger's `replicas`.
    pub fn new(key: &SigningKey, index: usize, replicas: &[Contact], dialer: &Dialer) -> Self {
        let others = (0..).zip(replicas).filter(|(other, _)| usize::from(*other) != index);
        let peers = others.map(|(index, it): (u16, _)| Peer {
            index,
            key: it.identity,
            client: SealingClient::new(dialer.channel(it))
                .max_decoding_message_size(MAX_REPLY_BYTES),
        });
        Self(Arc::new(Inner {
            key: key.clone(),
            index: index as u16,
            peers: peers.collect(),
            cache: Mutex::default(),
            runtime: Handle::current(),
        }))
    }

    /// This node's place among the ledger's replicas.
    pub fn index(&self) -> u16 {
        self.0.index
    }

    pub fn has_peers(&self) -> bool {
        !self.0.peers.is_empty()
    }

    /// Returns `header` with this node's signature alone.
    pub fn sign(&self, header: Header) -> SignedHeader {
        let signatures = vec![(self.index(), header.sign(&self.0.key))];
        SignedHeader::new(header, signatures)
    }

    /// Returns `header` with the signatures of a quorum.
    pub async fn gather(&self, header: Header) -> Result<SignedHeader, LedgerError> {
        let (peers, digest) = (&self.0.peers, header.digest());
        let request = SealRequest { height: header.height.0 };
        let (needed, mut signed) = (quorum(peers.len() + 1), self.sign(header));
        let mut asked =
            FuturesUnordered::from_iter(peers.iter().map(|it| it.signature(request, digest)));
        let collect = async {
            while signed.signatures.len() < needed {
                if signed.signatures.len() + asked.len() < needed {
                    return Err(LedgerError::Pruned);
                }
                signed.signatures.extend(asked.next().await.flatten());
            }
            Ok(())
        };
        timeout(SEAL_TIMEOUT, collect).await.map_err(|_| too_few())??;
        signed.signatures.sort_unstable();
        let (cached, order) = &mut *self.0.cache.lock();
        order.extend(cached.insert(digest, signed.signatures.clone()).is_none().then_some(digest));
        for oldest in order.drain(..order.len().saturating_sub(CACHED_HEADERS)) {
            cached.remove(&oldest);
        }
        Ok(signed)
    }

    /// Like [`gather`](Self::gather), for a thread that may block.
    pub fn gather_blocking(&self, header: Header) -> Result<SignedHeader, LedgerError> {
        if !self.has_peers() {
            return Ok(self.sign(header));
        }
        let digest = header.digest();
        if let Some(signatures) = self.0.cache.lock().0.get(&digest).cloned() {
            return Ok(SignedHeader::new(header, signatures));
        }
        let (seals, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel());
        self.0.runtime.spawn(async move { _ = sender.send(seals.gather(header).await) });
        receiver.recv_timeout(2 * SEAL_TIMEOUT).map_err(|_| too_few())?
    }
}

fn too_few() -> LedgerError {
    LedgerError::Unavailable("too few of this ledger's sealers have signed the header".into())
}
