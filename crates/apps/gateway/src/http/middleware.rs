//! Middleware that checks each request's caller, and gives it a concurrency permit, a deadline and
//! connections to the network. The connections are closed when no request has come for a while, because
//! even an idle connection is pinged.
//!
//! Each [`Class`] of request has its own connections and bulkheads, so it never waits behind
//! another class.

use std::{
    future::poll_fn,
    net::IpAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::Body,
    extract::{ConnectInfo, Request, State},
    http::{HeaderValue, Method, header::CACHE_CONTROL},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_deploy::Faucet;
use tidewater_net::{Dialer, Network, run_on};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Gateway, LARGEST_BODY,
    bulkheads::{BYTES_PER_PERMIT, Bulkhead, Bulkheads, Caller},
    denials::{self, RegisterCheck},
    host_check,
    parameters::Parameters,
    problem::{HttpResult, ProblemKind},
    receipt_stream,
    token_check::{self, Audience},
};

const DEADLINE: Duration = Duration::from_secs(35);
/// How long idle connections stay open. It exceeds the usual interval between two scrapes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// When a request's handler is dropped. A handler that has more to say than "no answer" ends earlier.
#[derive(Clone, Copy)]
pub struct Deadline(pub Instant);

#[derive(Clone, Copy)]
enum Class {
    /// Every `POST`.
    Transactions,
    /// Lists of messages and notices, and proofs. These hold whole messages, of any size, so they
    /// have a thread of their own too.
    Downloads,
    /// The network's health and metrics. A reading that other requests delay would call a healthy
    /// ledger down, so these have a thread of their own too.
    Monitoring,
    /// Everything else: accounts, statuses and receipts. They can outnumber the payments many times
    /// over, so they have threads of their own too.
    Lookups,
}

impl Class {
    fn of(request: &Request) -> Self {
        let last = request.uri().path().rsplit('/').next().unwrap_or_default();
        match (request.method(), last) {
            (&Method::POST, _) => Self::Transactions,
            (_, "notices" | "messages" | "proof" | "proof.bin" | "statement" | "statement.csv") => {
                Self::Downloads
            }
            (_, "metrics" | "readyz" | "health" | "history") => Self::Monitoring,
            _ => Self::Lookups,
        }
    }
}

/// The runtimes beside the main one, which has the sockets, the transactions and the streams.
pub struct Runtimes {
    pub lookups: Handle,
    pub downloads: Handle,
    pub monitoring: Handle,
}

pub struct Connections {
    network: Network,
    /// Calls with the operator's key, for [`Class::Monitoring`], whose answers are public.
    dialer: Dialer,
    /// Calls for every other class.
    for_callers: Dialer,
    faucet: Option<Faucet>,
    runtimes: Runtimes,
    /// The shared state of each [`Class`], while it is in use.
    gateways: [Mutex<Weak<Gateway>>; 4],
    was_used: [AtomicBool; 4],
}

impl Connections {
    pub fn new(
        network: Network,
        dialer: Dialer,
        for_callers: Dialer,
        faucet: Option<Faucet>,
        runtimes: Runtimes,
    ) -> Arc<Self> {
        let (gateways, was_used) = Default::default();
        Arc::new(Self { network, dialer, for_callers, faucet, runtimes, gateways, was_used })
    }

    fn gateway(self: &Arc<Self>, class: Class) -> Arc<Gateway> {
        self.was_used[class as usize].store(true, Relaxed);
        let mut current = self.gateways[class as usize].lock();
        // After the register has grown, new requests get a new state, and open ones keep theirs.
        current.upgrade().filter(|it| it.observer.network.is_latest()).unwrap_or_else(|| {
            let dialer = match class {
                Class::Monitoring => &self.dialer,
                Class::Transactions | Class::Downloads | Class::Lookups => &self.for_callers,
            };
            let gateway =
                Arc::new(Gateway::new(&self.network.latest(), dialer, self.faucet.clone()));
            *current = Arc::downgrade(&gateway);
            tokio::spawn(self.clone().keep(class, gateway.clone()));
            gateway
        })
    }

    async fn keep(self: Arc<Self>, class: Class, gateway: Arc<Gateway>) {
        let was_used = || self.was_used[class as usize].swap(false, Relaxed);
        while gateway.observer.network.is_latest()
            && (was_used() || Arc::strong_count(&gateway) > 1)
        {
            sleep(IDLE_TIMEOUT).await;
        }
    }
}

/// What every request passes before its route.
pub struct Guards {
    pub names: host_check::Names,
    pub audience: Audience,
    pub parameters: Parameters,
    pub register_check: RegisterCheck,
    pub connections: Arc<Connections>,
}

/// All the guards are one layer, since each layer clones and boxes all those inside it for every request.
pub async fn guard(State(guards): State<Arc<Guards>>, request: Request, next: Next) -> Response {
    let is_event_source = receipt_stream::is_from_event_source(&request);
    let mut response = answer(&guards, request, next).await.into_response();
    if is_event_source {
        response = receipt_stream::for_event_source(response);
    }
    // An answer is private or soon outdated, and some caches keep whatever does not forbid it, without
    // regard to the token. Only the explorer's own files have another rule.
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

async fn answer(guards: &Guards, request: Request, next: Next) -> HttpResult<Response> {
    host_check::check(&guards.names, &request)?;
    if let Some(refusal) = token_check::refusal(guards.audience, &request) {
        return Ok(refusal);
    }
    guards.parameters.check(request.uri())?;
    let response = admit(&guards.connections, request, next).map(IntoResponse::into_response);
    denials::confirm(&guards.register_check, response).await
}

async fn admit(
    connections: &Arc<Connections>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let class = Class::of(&request);
    let Runtimes { lookups, downloads, monitoring } = &connections.runtimes;
    let response = Box::pin(respond(connections.clone(), class, request, next));
    let answer = match class {
        Class::Transactions => Ok(response.await),
        Class::Downloads => run_on(downloads, response).await,
        Class::Monitoring => run_on(monitoring, response).await,
        Class::Lookups => run_on(lookups, spawning_here(response)).await,
    };
    answer.map_err(|why| ProblemKind::Unavailable.because(why))?
}

/// Wherever `work` runs, the tasks that it spawns run on the caller's runtime. So the connections to the
/// nodes and the feed, for which all lookups and streams wait, never queue behind the lookups.
fn spawning_here<F: Future + Unpin>(mut work: F) -> impl Future<Output = F::Output> {
    let here = Handle::current();
    poll_fn(move |context| {
        let _entered = here.enter();
        work.poll_unpin(context)
    })
}

async fn respond(
    connections: Arc<Connections>,
    class: Class,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let gateway = connections.gateway(class);
    request.extensions_mut().insert(gateway.clone());
    let origin = request.extensions().get::<ConnectInfo<IpAddr>>();
    let caller = origin.map_or(Caller::LOCAL, |it| Caller(it.0));
    request.extensions_mut().insert(caller);
    let deadline = Instant::now() + DEADLINE;
    request.extensions_mut().insert(Deadline(deadline));
    let response = async {
        if request.method() == Method::POST {
            // Only the body names the ledger, so the handler takes that ledger's permits. It does so
            // before it first waits, so what was posted is never held without permits.
            let (parts, body) = request.into_parts();
            let body = receive(body, &gateway.bulkheads, caller).await?;
            return Ok(next.run(Request::from_parts(parts, body.into())).await);
        }
        let bulkhead = Bulkhead::of_path(request.uri().path(), gateway.observer.network.register());
        let _permit =
            bulkhead.map(|bulkhead| gateway.bulkheads.take(bulkhead, caller, 1)).transpose()?;
        Ok(next.run(request).await)
    };
    let response = timeout_at(deadline, response).await;
    response
        .map_err(|_| ProblemKind::Unavailable.because("the network has not answered in time"))?
}

/// Reads a request's body, and takes a permit for each full [`BYTES_PER_PERMIT`] that has arrived. So
/// a caller holds permits only for bytes that it has sent, and an ordinary payment needs none.
async fn receive(body: Body, bulkheads: &Bulkheads, caller: Caller) -> HttpResult<Vec<u8>> {
    let (mut chunks, mut received, mut permits) = (body.into_data_stream(), Vec::new(), Vec::new());
    while let Some(chunk) =
        chunks.try_next().await.map_err(|why| ProblemKind::Malformed.because(why))?
    {
        let size = received.len() + chunk.len();
        if size > LARGEST_BODY {
            return Err(
                ProblemKind::Malformed.because(format!("a body has at most {LARGEST_BODY} bytes"))
            );
        }
        while permits.len() < size / BYTES_PER_PERMIT {
            permits.push(bulkheads.take(Bulkhead::Uploads, caller, 1)?);
        }
        received.extend_from_slice(&chunk);
    }
    Ok(received)
}
