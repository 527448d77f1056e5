//! Times the store itself, on made-up blocks.
//!
//! `store FOLDER live|backlog|drain`

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewater_books::*;
use tidewater_proof::*;
use tidewater_store::{Folder, Options, Store};

const TO: LedgerId = LedgerId(1);

fn open(path: &Path, retention_ms: u64) -> Store {
    let options = Options::new(NetworkId(Digest::default()), LedgerId(0), 2);
    Store::open(Arc::new(Folder::open(path).unwrap()), Options { retention_ms, ..options }).unwrap()
}

/// Makes blocks 10 ms apart, each with so many bytes, transactions' entries and sent messages.
struct Chain {
    header: Header,
    tree: Frontier,
    items: Vec<Item>,
    nonce: u64,
}

impl Chain {
    fn new(block_bytes: usize) -> Self {
        let (network, zero) = (NetworkId(Digest::default()), Digest::default());
        let payload = Payload::Notice { text: vec![7; block_bytes.min(50_000)].into() };
        let order = Order { destination: TO, to: AccountId(0), expires_ms: None, payload };
        let (action, key) = (Action::Send(vec![order]), SigningKey::from_seed([1; 32]));
        let filler =
            Transaction::sign(network, LedgerId(0), AccountId(0), 0, action, &key).unwrap();
        let header = Header {
            network,
            ledger: LedgerId(0),
            height: Height(0),
            parent: zero,
            time_ms: 0,
            block: zero,
            entries: TreeHead::empty(),
            epoch: Epoch(0),
            committee: zero,
            next: None,
            outbound: vec![TreeHead::empty(); 2],
            applied: vec![0; 2],
            is_checkpoint: false,
        };
        let items = vec![filler.into(); block_bytes.div_ceil(50_000)];
        Self { header, tree: Frontier::new(), items, nonce: 0 }
    }

    fn next(&mut self, transactions: u64, messages: u64) -> (Block, Executed) {
        let height = self.header.height.next();
        let block = Block { height, items: self.items.clone(), ..Block::default() };
        let lane = Lane { source: LedgerId(0), destination: TO };
        let mut run = RunBuilder::new(lane, Sequence(self.tree.size()));
        (0..messages).for_each(|n| _ = run.push(&[n as u8; 200]));
        let run = run.finish();
        run.leaf_hashes().for_each(|leaf| self.tree.append(leaf));
        let entry = |nonce: u64| {
            let spans = vec![Span { destination: TO, sequences: run.range() }];
            let (account, id) =
                (AccountId(nonce * 7919 % 333_333), Digest::of(&nonce.to_be_bytes()));
            Entry::Transaction { account, nonce, id, verdict: Verdict::Accepted(spans) }
        };
        let entries = (self.nonce..self.nonce + transactions).map(entry).collect();
        self.nonce += transactions;
        let header = &mut self.header;
        (header.parent, header.block) = (header.digest(), block.digest());
        (header.height, header.time_ms) = (height, height.0 * 10);
        header.outbound[1] = self.tree.head();
        let (header, acknowledged) = (header.clone(), vec![0, self.tree.size()]);
        let (sent, notices) = (vec![run], Vec::new());
        (block, Executed { header, entries, sent, notices, acknowledged, snapshot_due: false })
    }
}

fn time(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn report(what: &str, times: impl IntoIterator<Item = Duration>) {
    let mut times: Vec<_> = times.into_iter().collect();
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(at);
    println!("{what:28} p50 {p50:9.2?} p99 {p99:9.2?} p99.9 {p999:9.2?} max {max:9.2?}");
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find(|line| line.starts_with("VmHWM")).unwrap().to_owned()
}

/// 24 replicas at 20,000 messages a second, with 20 MB snapshots all at once, and pruning.
fn live(folder: &Path) {
    let (start, blocks) = (Instant::now() + Duration::from_millis(300), 1_600);
    let books = vec![1_u64; 2_500_000].to_bytes();
    let replica = |n: u32| {
        let (store, height) = (open(&folder.join(n.to_string()), 5_000), AtomicU64::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for second in (1..).take_while(|_| height.load(Relaxed) < blocks) {
                    std::thread::sleep(Duration::from_secs(1));
                    let now = height.load(Relaxed);
                    if second == 5 {
                        store.save_snapshot(Height(now), books.clone()).unwrap();
                    }
                    store.prune(now * 10, &[]).unwrap();
                }
            });
            let mut chain = Chain::new(18_000);
            let step = |at: u64| {
                let (block, executed) = chain.next(33, 33);
                let due = start + Duration::from_micros(at * 10_000 + u64::from(n / 4) * 1_666);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let kept = time(|| store.keep_block(&block).unwrap());
                let committed = time(|| store.commit(&executed).unwrap());
                height.store(at, Relaxed);
                (kept, committed)
            };
            (1..=blocks).map(step).collect::<Vec<_>>()
        })
    };
    let times: Vec<_> = std::thread::scope(|scope| {
        let all: Vec<_> = (0..24).map(|n| scope.spawn(move || replica(n))).collect();
        all.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    report("keep_block", times.iter().map(|pair| pair.0));
    report("commit", times.iter().map(|pair| pair.1));
    println!("all 24: {}", memory());
}

/// 12 million queued messages, and the history of 2 million transactions.
fn backlog(folder: &Path) {
    let (store, mut chain) = (open(folder, u64::MAX), Chain::new(100));
    for n in 1..=10_000 {
        let (block, executed) = chain.next(200, 1_200);
        store.keep_block(&block).and(store.commit(&executed)).unwrap();
        if n % 100 == 0 {
            store.prune(0, &[]).unwrap();
        }
    }
    store.save_snapshot(store.committed(), Height(0).to_bytes()).unwrap();
    let size = chain.tree.size();
    let read = |store: &Store, start, count| {
        let excerpt = store.excerpt(TO, Sequence(start)..Sequence(start + count), size, usize::MAX);
        assert_eq!(excerpt.unwrap().here().unwrap().run.len() as u64, count);
    };
    report("live excerpt of 33", (0..999).map(|n| time(|| read(&store, size - 33 - n, 33))));
    println!("{size} queued: {}", memory());
    drop(store);

    let began = Instant::now();
    let store = &open(folder, u64::MAX);
    println!("opened in {:.2?}", began.elapsed());
    let all = time(|| (0..size).step_by(5_000).for_each(|start| read(store, start, 5_000)));
    println!("excerpts of 5,000: {:.1} million messages/s", size as f64 / 1e6 / all.as_secs_f64());
    let each = |what, ask: &dyn Fn(u64)| report(what, (1..999).map(|n| time(|| ask(n * 1_999))));
    each("old excerpt of 1", &|n| read(store, n, 1));
    each("find_sent", &|n| _ = store.find_sent(TO, Sequence(n * 6)).unwrap());
    each("record", &|n| _ = store.record(Height(n / 200)).unwrap());
    each("unknown transaction id", &|n| {
        _ = store.find_transaction_id(&Digest::of(&n.to_le_bytes()))
    });
}

/// One thread keeps blocks of 16 MB while another commits small ones.
fn drain(folder: &Path) {
    let (store, mut chain) = (open(folder, u64::MAX), Chain::new(100));
    let small: Vec<_> = (0..2_000).map(|_| chain.next(33, 33)).collect();
    store.keep_blocks(small.iter().map(|(block, _)| block)).unwrap();
    std::thread::scope(|scope| {
        let keeper = scope.spawn(|| {
            let big = Chain::new(16_000_000).next(0, 0).0;
            let keep = |view| time(|| store.keep_block(&Block { view, ..big.clone() }).unwrap());
            report("keep_block of 16 MB", (0..60).map(keep));
        });
        let meanwhile = small.iter().take_while(|_| !keeper.is_finished());
        report("commit meanwhile", meanwhile.map(|(_, done)| time(|| store.commit(done).unwrap())));
    });
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let folder = Path::new(&arguments[0]);
    std::fs::create_dir(folder).unwrap();
    match arguments[1].as_str() {
        "live" => live(folder),
        "backlog" => backlog(folder),
        "drain" => drain(folder),
        other => panic!("no measurement is called {other}"),
    }
    std::fs::remove_dir_all(folder).unwrap();
}
