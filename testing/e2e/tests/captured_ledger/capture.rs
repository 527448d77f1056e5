//! A network of three ledgers, in which the test holds every key of ledger 0 and answers in its place.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::response::Response;
use futures::stream::{self, BoxStream, StreamExt};
use prost::Message;
use tidewater_connector::{Destination, connect_all, pb};
use tidewater_ledger_node::Config;
use tidewater_net::{
    Access, Dialer, Limits, Listing, Network, Runtimes, keyfile, listen, serve_on,
};
use tidewater_protocol::*;
use tokio::runtime::Runtime;

use crate::driver::{Up, Workspace};

pub const CAPTURED: LedgerId = LedgerId(0);

/// From a request's bytes to the replies' bytes.
type Handler = Arc<dyn Fn(Bytes) -> BoxStream<'static, Bytes> + Send + Sync>;

pub struct Capture {
    pub runtime: Runtime,
    pub up: Up,
    pub workspace: Workspace,
    pub network: Network,
    pub keys: Arc<[SigningKey]>,
    /// The ledger's last true header.
    pub tip: Header,
    /// By method. Any other call fails.
    handlers: Arc<Mutex<HashMap<String, Handler>>>,
}

impl Capture {
    /// Runs `before` on the honest network, and then takes the place of ledger 0's replicas.
    pub fn after(before: impl FnOnce(&Workspace)) -> Self {
        let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
        let up = workspace.up("--ledgers 3 --validators 4 --relayers 1 --accounts 300");
        before(&workspace);
        let network = workspace.network_dir().network().clone();
        let keys = Arc::from_iter((0..4).map(|index| {
            let config = workspace.host().config(format!("ledger/0/{index}").parse().unwrap());
            keyfile::read_signing_key(&Config::load(&config).unwrap().key).unwrap()
        }));
        let newest = async { connect_all(&network, &Dialer::new(&keys[0]), 0).0[0].newest().await };
        let tip = runtime.block_on(newest).unwrap().header().clone();
        workspace.run("nodes stop ledger/0/0..3");
        let capture = Self { runtime, up, workspace, network, keys, tip, handlers: Arc::default() };
        (0..4).for_each(|index| capture.serve(index));
        capture
    }

    fn serve(&self, index: usize) {
        let handlers = self.handlers.clone();
        let respond = async move |request: Request| {
            let method = request.uri().path().rsplit('/').next().unwrap();
            let handler = handlers.lock().unwrap().get(method).cloned();
            let response = Response::builder().header("content-type", "application/grpc");
            let Some(handler) = handler else {
                return response.header("grpc-status", "14").body(Body::empty()).unwrap();
            };
            let asked = to_bytes(request.into_body(), 1 << 20).await.unwrap_or_default();
            let frames = handler(asked.slice(asked.len().min(5)..)).flat_map(|reply| {
                let prefix = [&[0][..], &(reply.len() as u32).to_be_bytes()].concat();
                stream::iter([prefix.into(), reply].map(Ok::<Bytes, Infallible>))
            });
            response.header("grpc-status", "0").body(Body::from_stream(frames)).unwrap()
        };
        let routes = axum::Router::new().fallback(respond).into();
        let address = &self.network.ledger(CAPTURED).unwrap().replicas[index].address;
        let listener = self.runtime.block_on(async { listen(address.parse().unwrap()).unwrap() });
        let limits = Limits { node_cores: 8.0, ..Limits::default() };
        let (listing, public) = (|_: &_| Some(Listing::Node), Default::default());
        let (access, key) = (Access { listing, public, limits }, self.keys[index].clone());
        self.runtime.spawn(async move {
            serve_on(listener, &key, routes, access, Runtimes::current()).await
        });
    }

    /// From now on, every replica answers `method` with these encoded messages.
    pub fn stream<S: futures::Stream<Item = Bytes> + Send + 'static>(
        &self,
        method: &str,
        replies: impl Fn(Bytes) -> S + Send + Sync + 'static,
    ) {
        let handler = Arc::new(move |asked| replies(asked).boxed());
        self.handlers.lock().unwrap().insert(method.into(), handler);
    }

    /// The same, with one message for every request.
    pub fn answer(&self, method: &str, reply: impl Into<Bytes>) {
        let reply = reply.into();
        self.stream(method, move |_| stream::iter([reply.clone()]));
    }

    /// A checkpoint's header far above the last true one.
    pub fn next_header(&self) -> Header {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let height = Height(self.tip.height.0 + 1000);
        Header { height, time_ms, is_checkpoint: true, ..self.tip.clone() }
    }

    /// Shows `header` to all who follow the ledger's checkpoints.
    pub fn show(&self, header: Header) {
        let height = header.height.0;
        let finality = finalize(&self.keys, header).to_bytes();
        let frame = encode(pb::CheckpointUpdate { height, finality, ..Default::default() });
        self.stream("Checkpoints", move |_| stream::iter([frame.clone()]).chain(stream::pending()));
    }

    /// Ledger 2, called under the listed key of one of the captured replicas.
    pub fn victim(&self) -> Arc<dyn Destination> {
        let _entered = self.runtime.enter();
        connect_all(&self.network, &Dialer::new(&self.keys[0]), 0).1.remove(2)
    }

    /// The bytes in the data folder of a node.
    pub fn stored(&self, node: &str) -> u64 {
        fn size(path: &std::path::Path) -> u64 {
            match std::fs::read_dir(path) {
                Ok(entries) => entries.flatten().map(|it| size(&it.path())).sum(),
                Err(_) => path.metadata().map_or(0, |it| it.len()),
            }
        }
        size(&self.workspace.host().data(node.parse().unwrap()))
    }

    pub fn pid(&self, node: &str) -> u64 {
        self.up.ready["pids"][node].as_u64().unwrap()
    }

    /// Pays from one honest ledger to the other, and says how long that took.
    pub fn honest_payment(&self) -> Duration {
        let began = std::time::Instant::now();
        self.workspace.send("transfer --from 1/5 --to 2/5 --amount 0.01");
        began.elapsed()
    }
}

pub fn finalize(keys: &[SigningKey], header: Header) -> SignedHeader {
    let signatures = (0..3).zip(keys).map(|(index, key)| (index, header.sign(key))).collect();
    SignedHeader { revision: 0, header, signatures }
}

pub fn encode(message: impl Message) -> Bytes {
    message.encode_to_vec().into()
}

/// The processor time that a process has used.
pub fn processor_time(pid: u64) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let ticks = stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

/// The memory that a process holds, in MiB.
pub fn memory(pid: u64) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}
