//! The answer with a file that is read piece by piece, such that one that was cut short never looks whole.
//!
//! A file is gathered first, and sent with its length, which every proxy passes on. One that is too
//! large or too slow for that is sent in HTTP/1.1's chunks, of which the last marks the end. HTTP/1.0
//! has no such mark, so it gets a refusal.

use std::{io, time::Duration};

use axum::{
    body::Body,
    http::{Version, header::CONTENT_LENGTH},
    response::{IntoResponse, Response},
};
use futures::{Stream, StreamExt, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout, timeout_at},
};

use super::problem::{HttpResult, Problem, ProblemKind};

/// How much of a file is gathered, and for how long. The time is well within a request's deadline.
const GATHERED_BYTES: usize = 32 << 20;
const GATHERING: Duration = Duration::from_secs(20);
/// How long a reader may take no piece before its download is broken off.
const STALL: Duration = Duration::from_secs(60);

/// The answer that has all `pieces`. The `permit` is held until its reader has taken them.
pub async fn answer(
    mut pieces: impl Stream<Item = HttpResult<Vec<u8>>> + Send + Unpin + 'static,
    version: Version,
    permit: impl Send + 'static,
) -> HttpResult<Response> {
    let (mut gathered, mut size, until) = (Vec::new(), 0, Instant::now() + GATHERING);
    while size <= GATHERED_BYTES
        && let Ok(next) = timeout_at(until, pieces.next()).await
    {
        let Some(piece) = next.transpose()? else {
            let body = streamed(stream::iter(gathered).map(Ok), permit);
            return Ok(([(CONTENT_LENGTH, size)], body).into_response());
        };
        size += piece.len();
        gathered.push(piece);
    }
    if version < Version::HTTP_11 {
        return Err(too_long());
    }
    Ok(streamed(stream::iter(gathered).map(Ok).chain(pieces), permit).into_response())
}

fn too_long() -> Problem {
    ProblemKind::TooLong.because(format!(
        "this file has over {} MiB, or takes over {} s to read, and HTTP/1.0 could not show whether it \
         arrived whole: ask for fewer days, or use HTTP/1.1, which in nginx is `proxy_http_version 1.1`",
        GATHERED_BYTES >> 20,
        GATHERING.as_secs()
    ))
}

/// A body is not polled while its reader is slow, so a task holds the pieces and the permit.
fn streamed(
    mut pieces: impl Stream<Item = HttpResult<Vec<u8>>> + Send + Unpin + 'static,
    permit: impl Send + 'static,
) -> Body {
    let (sender, receiver) = mpsc::channel(1);
    let task = tokio::spawn(async move {
        let _held = permit;
        while let Some(piece) = pieces.next().await {
            timeout(STALL, sender.send(piece.ok()?)).await.ok()?.ok()?;
        }
        Some(())
    });
    // An error breaks the connection before the last chunk.
    let sent = stream::try_unfold((receiver, task), |(mut receiver, task)| async move {
        match receiver.recv().await {
            Some(piece) => Ok(Some((piece, (receiver, task)))),
            None if task.await?.is_some() => Ok(None),
            None => Err(io::Error::other("the file was cut short")),
        }
    });
    Body::from_stream(sent)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::body::to_bytes;
    use bytes::Bytes;
    use futures::stream::BoxStream;
    use tokio::time::sleep;

    use super::*;

    const LARGE: usize = (GATHERED_BYTES >> 20) + 8;

    /// So many pieces of 1 MiB.
    fn file(pieces: usize) -> BoxStream<'static, HttpResult<Vec<u8>>> {
        stream::iter(0..pieces).map(|it| Ok(vec![it as u8; 1 << 20])).boxed()
    }

    fn failing_after(pieces: usize) -> BoxStream<'static, HttpResult<Vec<u8>>> {
        file(pieces).chain(stream::iter([Err(Problem::full())])).boxed()
    }

    async fn read(answer: Response) -> Result<Bytes, axum::Error> {
        to_bytes(answer.into_body(), usize::MAX).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_gathered_file_has_its_length_or_is_not_begun() {
        for version in [Version::HTTP_10, Version::HTTP_11] {
            let whole = answer(file(3), version, ()).await.unwrap();
            assert_eq!(whole.headers()[CONTENT_LENGTH], (3 << 20).to_string());
            assert_eq!(read(whole).await.unwrap().len(), 3 << 20);
            let problem = answer(failing_after(3), version, ()).await.unwrap_err();
            assert!(problem.is(ProblemKind::Unavailable));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_or_slow_file_needs_chunks_and_fails_if_it_is_cut() {
        let slow = || file(2).then(async |it| (sleep(GATHERING * 2 / 3).await, it).1).boxed();
        for pieces in [file(LARGE), slow()] {
            assert!(
                answer(pieces, Version::HTTP_10, ()).await.unwrap_err().is(ProblemKind::TooLong)
            );
        }
        let read = async |it| read(answer(it, Version::HTTP_11, ()).await.unwrap()).await;
        for (pieces, count) in [(file(LARGE), LARGE), (slow(), 2)] {
            let bytes = read(pieces).await.unwrap();
            assert_eq!(bytes.len(), count << 20);
            assert!(bytes.chunks(1 << 20).map(|it| usize::from(it[0])).eq(0..count));
        }
        assert!(read(failing_after(LARGE)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_loses_its_permit_and_its_download() {
        for pieces in [8, LARGE] {
            let permit = Arc::new(());
            let stalled = answer(file(pieces), Version::HTTP_11, permit.clone()).await.unwrap();
            sleep(STALL / 2).await;
            assert_eq!(Arc::strong_count(&permit), 2);
            sleep(STALL).await;
            assert_eq!(Arc::strong_count(&permit), 1);
            assert!(read(stalled).await.is_err());
        }
    }
}
