//! A replica that was away fetches what it missed from peers that may withhold or alter it.

use tidewater_replica::frame::{Answer, Frame};
use tidewater_store::transfer::Response;

use crate::rig::{Rig, play};

/// Keeps replica 3 down during a few payments, and says in how many milliseconds it then shows them.
async fn return_ms(rig: &mut Rig) -> u64 {
    rig.pay_through(0).await;
    rig.crash(3).await;
    for _ in 0..8 {
        rig.pay_through(0).await;
    }
    rig.start(3).await;
    let started_ms = rig.now_ms();
    rig.pay_through(0).await;
    rig.now_ms() - started_ms
}

#[test]
fn a_peer_that_never_answers_for_blocks_does_not_delay_catching_up() {
    for silent in 0..3 {
        play(async |rig| {
            rig.tamper(move |from, _, frame| {
                let is_blocks = matches!(frame, Frame::Answer(_, Answer::Transfer(_)));
                (from != silent || !is_blocks).then_some(frame)
            });
            assert!(return_ms(rig).await <= 500);
        });
    }
}

#[test]
fn entries_that_the_header_does_not_commit_to_make_no_transaction_be_skipped() {
    play(async |rig| {
        rig.tamper(|_, _, mut frame| {
            if let Frame::Answer(_, Answer::Transfer(Response::Blocks(blocks))) = &mut frame {
                blocks.iter_mut().for_each(|past| past.entries.clear());
            }
            Some(frame)
        });
        assert!(return_ms(rig).await <= 500);
    });
}
