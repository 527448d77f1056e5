//! The transport, over real sockets on loopback.

mod fan_out;
mod identity;
mod links;
mod unauthenticated;

use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_net::{
    Access, Contact, Dialer, Limits, Listing, Runtimes, listen, serve_on, tonic::service::Routes,
};
use tidewater_protocol::SigningKey;
use tokio::{sync::mpsc, task::JoinHandle, time::timeout};

/// Long enough for any machine: no test here is about speed.
const EVENTUALLY: Duration = Duration::from_secs(60);

fn key(index: u8) -> SigningKey {
    SigningKey::from_seed([index; 32])
}

fn contact(index: u8, address: &str) -> Contact {
    let (name, identity) = (format!("ledger/0/{index}"), key(index).verifying_key());
    Contact { name, address: address.into(), identity }
}

/// Replica 0 of a ledger of three, listening.
struct Receiver {
    peers: Vec<Contact>,
    inbox: mpsc::Receiver<(u16, Bytes)>,
    server: JoinHandle<()>,
}

impl Receiver {
    /// Starts the receiver. If `known`, it lists every key, and otherwise none.
    fn start(limits: Limits, known: bool) -> Self {
        let listener = listen(([127, 0, 0, 1], 0).into()).expect("a free port");
        let address = listener.local_addr().expect("an address").to_string();
        let peers =
            vec![contact(0, &address), contact(1, "127.0.0.1:1"), contact(2, "127.0.0.1:1")];
        let (_, inbox, service) = Mesh::start(&Dialer::new(&key(0)), peers.clone(), 0);
        let routes = Routes::new(service);
        let server = tokio::spawn(async move {
            let listing = move |_: &_| known.then_some(Listing::Node);
            let access = Access { listing, public: Default::default(), limits };
            serve_on(listener, &key(0), routes, access, Runtimes::current())
                .await
                .expect("a thread");
        });
        Self { peers, inbox, server }
    }

    fn sender(&self, dialer: &Dialer) -> Mesh {
        Mesh::start(dialer, self.peers.clone(), 1).0
    }

    /// Sends `text` again and again until it arrives.
    async fn hears(&mut self, mesh: &Mesh, text: &'static str) {
        let arrival = async {
            loop {
                mesh.send(0, Class::Urgent, text.into());
                let heard = timeout(Duration::from_millis(20), self.inbox.recv()).await;
                if heard == Ok(Some((1, text.into()))) {
                    break;
                }
            }
        };
        timeout(EVENTUALLY, arrival).await.expect(text);
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.server.abort();
    }
}
