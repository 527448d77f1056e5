//! Lets a service count what it has in hand for a caller against that caller's ration.
//! A budget of the service's own would refuse whoever comes last. A ration throws a hoarder out.

use std::sync::Arc;

use super::door::{Flow, Pass};

/// One connection's account. It stays open while anything is on it, so hanging up wipes no debt.
#[derive(Clone)]
pub struct Tab(pub(super) Arc<Pass>);

struct Charge<'a>(&'a Pass, usize);

impl Tab {
    /// Present on every request that came through [`serve`](super::serve).
    pub fn of<T>(request: &tonic::Request<T>) -> Option<&Self> {
        request.extensions().get()
    }

    /// Does `work`, which holds `bytes`. Abandons it if the connection is closed to make room.
    pub async fn charged<T>(&self, bytes: usize, work: impl Future<Output = T>) -> Option<T> {
        self.0.charge(Flow::Kept, bytes);
        let _charge = Charge(&self.0, bytes);
        tokio::select! {
            biased;
            () = self.0.revoked() => None,
            done = work => Some(done),
        }
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.0.release(Flow::Kept, self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;

    use super::super::door::{Door, Room};
    use super::*;
    use crate::Limits;

    #[tokio::test]
    async fn strangers_who_fill_the_ration_lose_their_work_and_a_newcomer_gets_its_own_done() {
        let (door, all) = (Door::new(Limits::default()), Limits::default().strangers.bytes);
        let [hoarder, newcomer] =
            [(); 2].map(|()| Tab(door.admit([127, 0, 0, 1].into(), Room::Handshakes)));
        hoarder.0.enter(Room::Strangers, Default::default());
        newcomer.0.enter(Room::Strangers, Default::default());
        let mut hoard = Box::pin(hoarder.charged(all, pending::<()>()));
        assert_eq!((&mut hoard).now_or_never(), None);
        assert_eq!(newcomer.charged(1 << 20, async {}).await, Some(()));
        assert_eq!(hoard.await, None);
    }
}
