//! The client against a gateway that answers as the test says.

use std::{convert::Infallible, future::pending, sync::atomic::AtomicUsize};

use http_body_util::Full;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::oneshot};

use super::*;

const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
const WHOLE: Share = Share { index: 0, of: 1 };

/// A batch that has reached the gateway.
struct Posted {
    transactions: usize,
    reply: oneshot::Sender<Response<Full<Bytes>>>,
}

impl Posted {
    fn answer_each(self, status: u16) {
        let result = json!({ "receipt": null, "problem": { "status": status, "detail": "" } });
        let body = json!({ "results": vec![result; self.transactions] }).to_string();
        self.reply.send(Response::new(body.into())).unwrap();
    }
}

struct Fixture {
    client: Arc<HttpClient>,
    events: mpsc::Receiver<Events>,
    posted: mpsc::UnboundedReceiver<Posted>,
    connections: Arc<AtomicUsize>,
    _tasks: JoinSet<()>,
}

impl Fixture {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut tasks, (posts, posted)) = (JoinSet::new(), mpsc::unbounded_channel());
        let gateways = [listener.local_addr().unwrap()];
        let (client, events) = HttpClient::start(&gateways, &[LANE].into(), WHOLE, &mut tasks);
        let connections = Arc::new(AtomicUsize::new(0));
        let accepted = connections.clone();
        tasks.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                accepted.fetch_add(1, Relaxed);
                let posts = posts.clone();
                let service = service_fn(move |request| serve(request, posts.clone()));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
            }
        });
        Self { client, events, posted, connections, _tasks: tasks }
    }

    fn submit(&self, tag: u64) {
        let submission =
            Submission { bytes: "a transaction".into(), tag: Some(tag), gives_up: false };
        self.client.submit(LANE.source, submission);
    }

    async fn next_batch(&mut self) -> Posted {
        self.posted.recv().await.unwrap()
    }
}

async fn serve(
    request: Request<Incoming>,
    posts: mpsc::UnboundedSender<Posted>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    if request.method() == Method::GET {
        return pending().await;
    }
    let body: Value = serde_json::from_slice(&request.collect().await.unwrap().to_bytes()).unwrap();
    let (transactions, (reply, replied)) =
        (body["transactions"].as_array().unwrap().len(), oneshot::channel());
    posts.send(Posted { transactions, reply }).unwrap();
    Ok(replied.await.unwrap())
}

#[tokio::test]
async fn a_gateway_that_hangs_gets_no_more_connections_and_then_every_transaction() {
    let (mut fixture, mut hanging) = (Fixture::start().await, Vec::new());
    let (connections, total) = (BATCHES as u64, BATCHES as u64 + 50);
    for tag in 0..connections {
        fixture.submit(tag);
        hanging.push(fixture.next_batch().await);
    }
    for tag in connections..total {
        fixture.submit(tag);
        sleep(2 * GATHERING).await;
    }
    hanging.into_iter().for_each(|batch| batch.answer_each(422));
    let late = fixture.next_batch().await;
    assert_eq!(late.transactions, 50);
    late.answer_each(422);

    let mut answered = BTreeSet::new();
    while answered.len() < total as usize {
        answered.extend(fixture.events.recv().await.unwrap().events.iter().filter_map(Event::tag));
    }
    assert!(
        fixture.connections.load(Relaxed) <= HttpClient::most_connections(1, &[LANE].into(), WHOLE)
    );
}

#[tokio::test]
async fn a_transaction_is_sent_again_only_after_the_wait_that_the_gateway_asks_for() {
    let mut fixture = Fixture::start().await;
    fixture.submit(0);
    let (first, refused) = (fixture.next_batch().await, Instant::now());
    let full = Response::builder().status(503).header("retry-after", "2").body("{}".into());
    first.reply.send(full.unwrap()).unwrap();

    let second = fixture.next_batch().await;
    assert!(refused.elapsed() >= Duration::from_secs(2));
    let undecided = Instant::now();
    second.answer_each(503);
    fixture.next_batch().await.answer_each(422);
    assert!(undecided.elapsed() >= LEAST_RETRY_AFTER);
    assert_eq!(fixture.client.resent(), 2);
}
