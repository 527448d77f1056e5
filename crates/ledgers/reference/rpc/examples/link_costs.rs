//! Measures the transport on loopback, with both ends on one thread, for `journal/decisions/transport.md`.
//! Run it with `cargo run --release -p tidewater-ledger-rpc --example link_costs`, on Linux.

use std::{
    error::Error,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_net::{Contact, Dialer, listen, serve, tonic::service::Routes};
use tidewater_protocol::SigningKey;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const MESHES: usize = 250;

fn key(index: u8) -> SigningKey {
    SigningKey::from_seed([index; 32])
}

fn peers(address: &str) -> Vec<Contact> {
    let contact = |index, address: &str| Contact {
        name: format!("ledger/0/{index}"),
        address: address.into(),
        identity: key(index).verifying_key(),
    };
    vec![contact(0, address), contact(1, "127.0.0.1:1")]
}

fn cpu_time() -> Result<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
}

/// The CPU that one connection to `address` takes in a second, when there is nothing to send.
async fn idle_cost(address: &str) -> Result<Duration> {
    let dialer = Dialer::new(&key(1));
    let _meshes = Vec::from_iter((0..MESHES).map(|_| Mesh::start(&dialer, peers(address), 1)));
    tokio::time::sleep(Duration::from_secs(2)).await;
    let before = cpu_time()?;
    tokio::time::sleep(Duration::from_secs(4)).await;
    Ok((cpu_time()? - before) / (4 * 2 * MESHES) as u32)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let listener = listen(([127, 0, 0, 1], 0).into())?;
    let address = listener.local_addr()?.to_string();
    let (_, mut inbox, service) = Mesh::start(&Dialer::new(&key(0)), peers(&address), 0);
    tokio::spawn(async move {
        serve(listener, &key(0), Routes::new(service)).await.expect("a thread");
    });

    let (mesh, ..) = Mesh::start(&Dialer::new(&key(1)), peers(&address), 1);
    for (size, count) in [(200, 50_000), (64 << 10, 10_000), (4 << 20, 300)] {
        let (frame, began) = (Bytes::from(vec![1; size]), Instant::now());
        for _ in 0..count {
            mesh.send(0, Class::Bulk, frame.clone());
            inbox.recv().await;
        }
        let each = began.elapsed() / count;
        let rate = size as f64 / each.as_secs_f64() / 1e6;
        println!("a frame of {size} bytes, alone: {each:.1?}, or {rate:.0} MB/s");
    }
    println!("an idle connection: {:.1?} of CPU a second", idle_cost(&address).await?);
    println!("calling a dead peer: {:.1?} of CPU a second", idle_cost("127.0.0.1:1").await?);
    Ok(())
}
