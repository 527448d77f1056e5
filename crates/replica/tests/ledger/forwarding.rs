//! A transaction that one honest replica holds gets into a block, whatever the leader does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewater_replica::frame::Frame;

use crate::rig::{Rig, play};

fn sent(rig: &Rig) -> u64 {
    rig.replica(2).tip().borrow().as_ref().unwrap().finality.header().outbound[1].size
}

fn leader(rig: &Rig) -> u16 {
    *rig.replica(2).leader().borrow()
}

#[test]
fn nothing_is_forwarded_while_the_leader_includes_what_it_is_sent() {
    play(async |rig| {
        rig.pay_through(0).await;
        let forwarded = Arc::new(AtomicUsize::new(0));
        let count = forwarded.clone();
        rig.tamper(move |_, _, frame| {
            count.fetch_add(matches!(frame, Frame::Forward(_)).into(), Relaxed);
            Some(frame)
        });
        for _ in 0..50 {
            let transfer = rig.transfer();
            for index in [0, 1] {
                assert!(rig.replica(index).submit(vec![transfer.clone()]).await.is_empty());
            }
            rig.sleep(10).await;
        }
        rig.sleep(1000).await;
        assert_eq!((sent(rig), leader(rig), forwarded.load(Relaxed)), (51, 0, 0));
    });
}

#[test]
fn a_follower_forwards_what_only_it_was_sent_and_the_leader_stays() {
    play(async |rig| {
        rig.pay_through(0).await;
        let transfer = rig.transfer();
        rig.replica(2).submit(vec![transfer]).await;
        rig.sleep(400).await;
        assert_eq!(sent(rig), 2);
        rig.sleep(2000).await;
        assert_eq!(leader(rig), 0);
    });
}

#[test]
fn a_leader_that_ignores_what_is_forwarded_is_deposed() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.tamper(|_, to, frame| {
            (to != 0 || !matches!(frame, Frame::Forward(_))).then_some(frame)
        });
        let transfer = rig.transfer();
        rig.replica(2).submit(vec![transfer]).await;
        rig.sleep(2000).await;
        assert_eq!((sent(rig), leader(rig)), (2, 1));
    });
}

#[test]
fn a_replica_cannot_depose_the_leader_by_giving_a_transaction_to_all_but_it() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.tamper(|from, to, frame| {
            ((from, to) != (3, 0) || !matches!(frame, Frame::Forward(_))).then_some(frame)
        });
        let transfer = rig.transfer();
        rig.replica(3).submit(vec![transfer]).await;
        rig.sleep(3000).await;
        assert_eq!((sent(rig), leader(rig)), (2, 0));
    });
}

#[test]
fn a_leader_cannot_keep_its_term_by_letting_a_few_through() {
    play(async |rig| {
        rig.pay_through(0).await;
        rig.tamper(|_, to, frame| {
            (to != 0 || !matches!(frame, Frame::Forward(_))).then_some(frame)
        });
        for _ in 0..20 {
            for index in [2, leader(rig).into()] {
                let transfer = rig.transfer();
                rig.replica(index).submit(vec![transfer]).await;
            }
            rig.sleep(50).await;
        }
        assert_eq!(leader(rig), 1);
        rig.sleep(1000).await;
        assert_eq!((sent(rig), leader(rig)), (41, 1));
    });
}
