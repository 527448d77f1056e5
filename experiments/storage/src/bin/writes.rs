//! Times durable writes of one size, at a steady pace, by several writers at once.
//!
//! `writes FOLDER WRITERS BYTES PER_SECOND SECONDS WAY...`

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

type Writer = Box<dyn FnMut(u64, &[u8]) + Send>;

/// A file that grows with each record, or by `ahead` zeros whenever a record passes its end.
fn log(path: &Path, written_before: u64, ahead: u64) -> Writer {
    let file = File::create(path).unwrap();
    for at in (0..written_before).step_by(4096) {
        file.write_all_at(&[0; 4096], at).unwrap();
    }
    file.sync_all().unwrap();
    let (mut end, mut length) = (0, written_before);
    Box::new(move |_, record| {
        file.write_all_at(record, end).unwrap();
        end += record.len() as u64;
        if end > length {
            file.write_all_at(&vec![0; ahead as usize], end).unwrap();
            length = end + ahead;
        }
        file.sync_data().unwrap();
    })
}

fn writer(way: &str, path: &Path, total: u64) -> Writer {
    match way {
        "append" => log(path, 0, 0),
        "zeros-ahead" => log(path, 0, 512 << 10),
        "recycled" => log(path, total, 0),
        "fjall" => {
            let keyspace = fjall::Config::new(path).open().unwrap();
            let options = fjall::PartitionCreateOptions::default()
                .with_kv_separation(fjall::KvSeparationOptions::default());
            let blocks = keyspace.open_partition("blocks", options).unwrap();
            Box::new(move |key, record| {
                blocks.insert(key.to_be_bytes(), record).unwrap();
                keyspace.persist(fjall::PersistMode::SyncData).unwrap();
            })
        }
        "redb" => {
            let database = redb::Database::create(path).unwrap();
            let blocks = redb::TableDefinition::<u64, &[u8]>::new("blocks");
            Box::new(move |key, record| {
                let transaction = database.begin_write().unwrap();
                transaction.open_table(blocks).unwrap().insert(key, record).unwrap();
                transaction.commit().unwrap();
            })
        }
        other => panic!("no way is called {other}"),
    }
}

fn bytes_written() -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let folder = Path::new(&arguments[0]);
    let [writers, bytes, rate, seconds] =
        [1, 2, 3, 4].map(|n| arguments[n].parse::<u64>().unwrap());
    let noise = |n: u64| (n.wrapping_mul(n).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u8;
    let record: &[u8] = (0..bytes).map(noise).collect::<Vec<_>>().leak();
    for way in &arguments[5..] {
        fs::create_dir(folder).unwrap();
        let all: Vec<_> = (0..writers)
            .map(|n| writer(way, &folder.join(n.to_string()), bytes * rate * seconds))
            .collect();
        let (start, before) = (Instant::now(), bytes_written());
        let period = Duration::from_secs(1) / rate as u32;
        let threads: Vec<_> = (0..)
            .zip(all)
            .map(|(n, mut write)| {
                // The four replicas of a ledger write at the same moment.
                let first = start + period * (n / 4) / 6;
                std::thread::spawn(move || {
                    let time = |key: u64| {
                        let due = first + period * key as u32;
                        std::thread::sleep(due.saturating_duration_since(Instant::now()));
                        let began = Instant::now();
                        write(key, record);
                        began.elapsed()
                    };
                    (0..rate * seconds).map(time).collect::<Vec<_>>()
                })
            })
            .collect();
        let mut times: Vec<_> = threads.into_iter().flat_map(|t| t.join().unwrap()).collect();
        times.sort();
        let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
        let payload = (writers * bytes * rate * seconds) as f64;
        println!(
            "{way:12} p50 {:8.2?}  p99 {:8.2?}  max {:8.2?}  {:4.0} MB/s  written x{:.1}",
            at(0.5),
            at(0.99),
            at(1.0),
            payload / 1e6 / start.elapsed().as_secs_f64(),
            (bytes_written() - before) as f64 / payload,
        );
        fs::remove_dir_all(folder).unwrap();
    }
}
