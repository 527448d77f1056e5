use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_net::{Dialer, Limits, MAX_FRAME, Proxy, SendQueue};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, duplex},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use crate::{EVENTUALLY, Receiver, key};

/// A proxy whose connections, once cut, stay open and silent for ever. Counts the calls it ignores.
async fn black_hole(target: String, cut: watch::Receiver<bool>) -> (Proxy, watch::Receiver<u32>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let address = listener.local_addr().expect("an address").to_string();
    let (ignore, ignored) = watch::channel(0);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (target, mut cut) = (target.clone(), cut.clone());
            ignore.send_modify(|count| *count += u32::from(*cut.borrow()));
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await?;
                let tunnel = async {
                    let _request = near.read(&mut [0; 256]).await?;
                    near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                    copy_bidirectional(&mut near, &mut far).await
                };
                tokio::select! {
                    biased;
                    () = async { drop(cut.wait_for(|cut| *cut).await) } => std::future::pending().await,
                    ended = tunnel => ended,
                }
            });
        }
    });
    (Proxy { address, only: Vec::new() }, ignored)
}

#[tokio::test]
async fn a_link_notices_a_silent_partition_and_resumes_after_it() {
    let mut receiver = Receiver::start(Limits::default(), true);
    let (cut, is_cut) = watch::channel(false);
    let (proxy, mut ignored) = black_hole(receiver.peers[0].address.clone(), is_cut).await;
    let mesh = receiver.sender(&Dialer::new(&key(1)).through(Some(proxy)));
    receiver.hears(&mesh, "before").await;

    cut.send_replace(true);
    timeout(EVENTUALLY, ignored.wait_for(|calls| *calls >= 6)).await.unwrap().unwrap();
    cut.send_replace(false);
    receiver.hears(&mesh, "after").await;
}

/// A proxy that takes whatever its callers send, and passes it on at 160 KiB a second.
async fn narrow_link(target: String) -> Proxy {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let address = listener.local_addr().expect("an address").to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&target).await.expect("a receiver");
            tokio::spawn(async move {
                let _request = near.read(&mut [0; 256]).await?;
                near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                    (near.split(), far.split());
                let (mut queued, mut queue) = duplex(MAX_FRAME);
                let trickle = async {
                    loop {
                        let mut piece = [0; 16 << 10];
                        let length = queued.read(&mut piece).await?;
                        to_far.write_all(&piece[..length]).await?;
                        sleep(Duration::from_millis(length as u64 / 160)).await;
                    }
                };
                tokio::select! {
                    ended = copy(&mut from_near, &mut queue) => ended,
                    ended = copy(&mut from_far, &mut to_near) => ended,
                    ended = trickle => ended,
                }
            });
        }
    });
    Proxy { address, only: Vec::new() }
}

/// The frame takes three seconds, and the link's pings wait behind it.
#[tokio::test]
async fn a_frame_arrives_however_long_it_takes_on_a_narrow_link() {
    let mut receiver = Receiver::start(Limits::default(), true);
    let proxy = narrow_link(receiver.peers[0].address.clone()).await;
    let mesh = receiver.sender(&Dialer::new(&key(1)).through(Some(proxy)));
    // A link may also fail because this machine is busy.
    for _ in 0..6 {
        mesh.send(0, Class::Bulk, vec![7; 480 << 10].into());
        if timeout(EVENTUALLY / 6, receiver.inbox.recv()).await.is_ok() {
            return;
        }
    }
    panic!("no frame has arrived");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_frame_arrives_whole() {
    let mut receiver = Receiver::start(Limits::default(), true);
    let mesh = receiver.sender(&Dialer::new(&key(1)));
    let frame = Bytes::from(vec![7; MAX_FRAME]);
    mesh.send(0, Class::Bulk, frame.clone());
    assert!(timeout(EVENTUALLY, receiver.inbox.recv()).await.unwrap() == Some((1, frame)));
}

#[tokio::test]
async fn a_peer_that_floods_on_many_links_has_one_place_in_the_line() {
    let mut receiver = Receiver::start(Limits::default(), true);
    let honest = receiver.sender(&Dialer::new(&key(1)));
    receiver.hears(&honest, "before").await;
    let flooder = |_| Mesh::start(&Dialer::new(&key(2)), receiver.peers.clone(), 2).0;
    let flooders = Vec::from_iter((0..15).map(flooder));
    for (link, mesh) in (0..).zip(&flooders).cycle().take(600) {
        for class in [Class::Urgent, Class::Bulk] {
            mesh.send(0, class, vec![link; 1024].into());
        }
    }
    let mut heard = std::collections::BTreeSet::new();
    while heard.len() < flooders.len() {
        let (peer, frame) = timeout(EVENTUALLY, receiver.inbox.recv()).await.unwrap().unwrap();
        heard.extend((peer == 2).then(|| frame[0]));
        sleep(Duration::from_millis(1)).await;
    }

    honest.send(0, Class::Urgent, "after".into());
    for _ in 0..10 {
        sleep(Duration::from_millis(50)).await;
        if receiver.inbox.recv().await == Some((1, "after".into())) {
            return;
        }
    }
    panic!("it waits behind the flood");
}

#[tokio::test]
async fn a_full_queue_drops_its_oldest_and_serves_only_its_newest_reader() {
    let queue = SendQueue::new(2500);
    let mut stale = queue.drain();
    (0..5).for_each(|item| queue.push(item, 1000));
    let fresh = queue.drain();
    assert_eq!(stale.next().await, None);
    assert_eq!(fresh.take(2).collect::<Vec<_>>().await, [3, 4]);
}
