//! One direction of one proxied connection, with its link's delay, rate limit or cut applied.
//!
//! Bytes leave in order, never before their delay is over and, on an idle machine, within about two
//! milliseconds of it. While the link is cut nothing passes, not even a close: the bytes wait, as
//! they would for a TCP retransmission.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// The window of a well-tuned TCP connection: 150 MB/s across 110 ms.
const MOST_IN_FLIGHT: usize = 16 << 20;

/// The same behind a throttle, where a larger window would only queue before the node's other connections.
const THROTTLED_IN_FLIGHT: usize = 64 << 10;

/// The room that a read is sure to find.
const READ_ROOM: usize = 8 << 10;

/// What becomes of the traffic from one node to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    pub cut: bool,
    pub delay: Duration,
    /// An extra delay, drawn evenly up to this much.
    pub jitter: Duration,
    /// The most that the sender sends on all its links, and the most that the receiver receives.
    pub bytes_per_s: [Option<u64>; 2],
}

/// One direction of a node's network interface: the time until which it is busy.
pub type Interface = Arc<Mutex<Instant>>;

impl Condition {
    /// When `count` bytes will have passed the sender's and the receiver's interface.
    fn transmit(&self, interfaces: &[Interface; 2], count: usize) -> Instant {
        let limited =
            interfaces.iter().zip(self.bytes_per_s).filter_map(|(it, rate)| Some((it, rate?)));
        limited.fold(Instant::now(), |ready, (interface, bytes_per_s)| {
            let mut busy_until = interface.lock();
            *busy_until =
                ready.max(*busy_until) + Duration::from_secs_f64(count as f64 / bytes_per_s as f64);
            *busy_until
        })
    }

    pub fn draw_delay(&self, rng: &mut SmallRng) -> Duration {
        self.delay + self.jitter.mul_f64(rng.random())
    }
}

/// Carries `from` to `to` until either is gone.
pub async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut link: watch::Receiver<Condition>,
    interfaces: [Interface; 2],
    mut rng: SmallRng,
) {
    let mut arriving = BytesMut::new();
    let mut in_flight: VecDeque<(Instant, usize)> = VecDeque::new();
    let mut landed = BytesMut::new();
    let mut open = true;
    let timer = sleep_until(Instant::now());
    tokio::pin!(timer);

    while open || !in_flight.is_empty() || !landed.is_empty() {
        let condition = *link.borrow_and_update();
        let passes = !condition.cut;
        let window =
            if condition.bytes_per_s == [None; 2] { MOST_IN_FLIGHT } else { THROTTLED_IN_FLIGHT };
        let has_room = arriving.len() + landed.len() < window;
        let mut from = (&mut from).take(window as u64);
        arriving.reserve(READ_ROOM);
        tokio::select! {
            biased;
            changed = link.changed() => if changed.is_err() { return },
            written = to.write(&landed), if passes && !landed.is_empty() => match written {
                Ok(count @ 1..) => landed.advance(count),
                _ => return,
            },
            () = &mut timer, if passes && !in_flight.is_empty() => {}
            read = from.read_buf(&mut arriving), if passes && open && has_room => {
                // The end of the stream travels too, as a piece of no length.
                let count = read.unwrap_or(0);
                open = count > 0;
                in_flight.push_back((condition.transmit(&interfaces, count) + condition.draw_delay(&mut rng), count));
            }
        }

        let now = Instant::now();
        while let Some((_, count)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            landed.extend_from_slice(&arriving[..count]);
            arriving.advance(count);
        }
        if let Some(&(due, _)) = in_flight.front().filter(|(due, _)| *due != timer.deadline()) {
            timer.as_mut().reset(due);
        }
    }
    let _ = to.shutdown().await;
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tokio::io::{DuplexStream, duplex};
    use tokio::time::{sleep, timeout};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn line(condition: Condition) -> (DuplexStream, DuplexStream, watch::Sender<Condition>) {
        let ((near, from), (to, far)) = (duplex(1024), duplex(1024));
        let (link, watched) = watch::channel(condition);
        tokio::spawn(carry(
            from,
            to,
            watched,
            [(); 2].map(|()| Arc::new(Instant::now().into())),
            SmallRng::seed_from_u64(1),
        ));
        (near, far, link)
    }

    #[tokio::test(start_paused = true)]
    async fn each_write_is_delayed_from_its_own_moment() {
        let (mut near, mut far, _link) = line(Condition { delay: 40 * MS, ..Default::default() });
        let start = Instant::now();
        for byte in 0..3 {
            near.write_u8(byte).await.unwrap();
            sleep(10 * MS).await;
        }
        for byte in 0..3 {
            assert_eq!(far.read_u8().await.unwrap(), byte);
            assert_eq!(start.elapsed(), (40 + 10 * u32::from(byte)) * MS);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn jitter_never_reorders() {
        let (mut near, mut far, _link) = line(Condition { jitter: 50 * MS, ..Default::default() });
        for byte in 0..=255 {
            near.write_u8(byte).await.unwrap();
            sleep(MS).await;
        }
        drop(near);
        let mut arrived = Vec::new();
        far.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived, Vec::from_iter(0..=255));
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_hides_bytes_and_the_close_until_it_heals() {
        let (mut near, mut far, link) = line(Condition { cut: true, ..Default::default() });
        near.write_u8(7).await.unwrap();
        drop(near);
        assert!(timeout(60_000 * MS, far.read_u8()).await.is_err());

        link.send_replace(Condition::default());
        let mut arrived = Vec::new();
        far.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived, [7]);
    }
}
