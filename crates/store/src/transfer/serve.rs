//! Answers a peer. The work for one request is bounded; limiting their rate is up to the caller.

use tidewater_proof::{Encode, Height};

use super::message::{RESPONSE_BYTES, RESPONSE_HEIGHTS};
use super::{Past, Request, Response};
use crate::{Held, Result, Store};

/// What this store has to say. An error is this replica's own trouble, and never the asker's doing.
pub fn serve(store: &Store, request: &Request) -> Result<Response> {
    let answer = match *request {
        Request::Manifests => {
            let kept = store.current().snapshots.kept().into_iter();
            Held::Here(Response::Manifests(kept.map(|snapshot| snapshot.manifest).collect()))
        }
        Request::Chunk { height, index } => store.root.read(|| {
            let kept = store.current().snapshots.kept();
            let snapshot = kept.iter().find(|snapshot| snapshot.manifest.height == height);
            let chunk = snapshot.map(|snapshot| snapshot.chunk(index)).transpose()?.flatten();
            Ok(chunk.map_or(Held::Pruned, |chunk| Held::Here(Response::Chunk(chunk))))
        })?,
        Request::Excerpt { destination, ref range } => store
            .excerpt(destination, range.clone(), range.end.0, RESPONSE_BYTES)?
            .map(Response::Excerpt),
        Request::Blocks { from } => {
            let sealed = |height| {
                store
                    .finality(height)?
                    .and_then(|proof| Ok(store.block_at(height)?.map(|b| (proof, b))))
            };
            gather(from.0..=u64::MAX, sealed)?.map(Response::Blocks)
        }
        Request::History { from } => {
            gather((0..=from.0).rev(), |height| past(store, height))?.map(Response::History)
        }
    };
    Ok(match answer {
        Held::Here(response) => response,
        Held::Pruned => Response::Pruned,
        Held::NotYet => Response::NotYet,
    })
}

fn past(store: &Store, height: Height) -> Result<Held<Past>> {
    store.record(height)?.and_then(|record| {
        let (Some(finality), entries) = (record.finality, record.entries) else {
            return Ok(Held::NotYet);
        };
        Ok(store.block_at(height)?.map(|block| Past { finality, entries, block }))
    })
}

/// As many of the first heights as are held and fit, or the reason that the very first is not.
fn gather<T: Encode>(
    heights: impl Iterator<Item = u64>,
    read: impl Fn(Height) -> Result<Held<T>>,
) -> Result<Held<Vec<T>>> {
    let (mut gathered, mut bytes) = (Vec::new(), 0);
    for height in heights.take(RESPONSE_HEIGHTS) {
        match read(Height(height))? {
            Held::Here(one) => {
                bytes += one.to_bytes().len();
                gathered.push(one);
            }
            absent if gathered.is_empty() => return Ok(absent.map(|one| vec![one])),
            _ => break,
        }
        if bytes >= RESPONSE_BYTES {
            break;
        }
    }
    Ok(Held::Here(gathered))
}
