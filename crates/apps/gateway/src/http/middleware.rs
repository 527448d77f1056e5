//! Gives each request its budget, its deadline and the connections to the network. Those are closed
//! when no request has come for a while, since even a quiet connection is pinged.
//!
//! Each [`Class`] of request has connections and budgets of its own, so it waits behind no other class.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::Body,
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tidewater_deploy::Faucet;
use tidewater_net::{Dialer, Network, run_on};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::{
    Gateway, LARGEST_BODY,
    budgets::{BYTES_A_PLACE, Budget, Budgets},
    problem::{Answer, Kind},
};

const DEADLINE: Duration = Duration::from_secs(35);
/// Longer than the usual pause between two scrapes.
const LINGER: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
enum Class {
    /// Every `POST`.
    Transactions,
    /// Lists of messages and notices, and proofs. These hold whole messages, of any size, so they
    /// have a thread of their own too.
    Downloads,
    /// Everything else: accounts, statuses and receipts.
    Lookups,
}

impl Class {
    fn of(request: &Request) -> Self {
        let last = request.uri().path().rsplit('/').next().unwrap_or_default();
        match (request.method(), last) {
            (&Method::POST, _) => Self::Transactions,
            (_, "notices" | "messages" | "proof" | "proof.bin") => Self::Downloads,
            _ => Self::Lookups,
        }
    }
}

pub struct Connections {
    network: Network,
    dialer: Dialer,
    faucet: Option<Faucet>,
    downloads: Handle,
    /// By [`Class`].
    gateways: [Mutex<Weak<Gateway>>; 3],
    was_used: [AtomicBool; 3],
}

impl Connections {
    pub fn new(
        network: Network,
        dialer: Dialer,
        faucet: Option<Faucet>,
        downloads: Handle,
    ) -> Arc<Self> {
        let (gateways, was_used) = Default::default();
        Arc::new(Self { network, dialer, faucet, downloads, gateways, was_used })
    }

    fn gateway(self: &Arc<Self>, class: Class) -> Arc<Gateway> {
        self.was_used[class as usize].store(true, Relaxed);
        let mut current = self.gateways[class as usize].lock();
        current.upgrade().unwrap_or_else(|| {
            let gateway = Arc::new(Gateway::new(&self.network, &self.dialer, self.faucet.clone()));
            *current = Arc::downgrade(&gateway);
            tokio::spawn(self.clone().keep(class, gateway.clone()));
            gateway
        })
    }

    async fn keep(self: Arc<Self>, class: Class, gateway: Arc<Gateway>) {
        while self.was_used[class as usize].swap(false, Relaxed) || Arc::strong_count(&gateway) > 1
        {
            sleep(LINGER).await;
        }
    }
}

pub async fn admit(
    State(connections): State<Arc<Connections>>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let (class, downloads) = (Class::of(&request), connections.downloads.clone());
    let response = respond(connections, class, request, next);
    match class {
        Class::Downloads => {
            run_on(&downloads, response).await.map_err(|why| Kind::Unavailable.because(why))?
        }
        Class::Transactions | Class::Lookups => response.await,
    }
}

async fn respond(
    connections: Arc<Connections>,
    class: Class,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    let gateway = connections.gateway(class);
    request.extensions_mut().insert(gateway.clone());
    let response = async {
        if request.method() == Method::POST {
            // Only the body names the ledger, so the handler takes that ledger's budget.
            let (parts, body) = request.into_parts();
            let body = receive(body, &gateway.budgets).await?;
            return Ok(next.run(Request::from_parts(parts, body.into())).await);
        }
        let budget = Budget::of_path(request.uri().path(), connections.network.ledgers().len());
        let _place = budget.map(|budget| gateway.budgets.take(budget, 1)).transpose()?;
        Ok(next.run(request).await)
    };
    let response = timeout(DEADLINE, response).await;
    response.map_err(|_| Kind::Unavailable.because("the network has not answered in time"))?
}

/// Reads a body, and takes a place for each full [`BYTES_A_PLACE`] that has arrived. So a caller holds only
/// what it has sent, and an ordinary payment needs no place.
async fn receive(body: Body, budgets: &Budgets) -> Answer<Vec<u8>> {
    let (mut chunks, mut received, mut places) = (body.into_data_stream(), Vec::new(), Vec::new());
    while let Some(chunk) = chunks.try_next().await.map_err(|why| Kind::Malformed.because(why))? {
        let size = received.len() + chunk.len();
        if size > LARGEST_BODY {
            return Err(Kind::Malformed.because(format!("a body has at most {LARGEST_BODY} bytes")));
        }
        while places.len() < size / BYTES_A_PLACE {
            places.push(budgets.take(Budget::Uploads, 1)?);
        }
        received.extend_from_slice(&chunk);
    }
    Ok(received)
}
