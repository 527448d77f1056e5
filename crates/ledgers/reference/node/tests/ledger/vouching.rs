//! A ledger whose own copies cannot prove that it has every block, and its operator's word.

use tidewater_connector::pb::Memory;
use tidewater_ledger_node::RestartRefusal;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_state::LedgerEvent;
use tidewater_ledger_store::MemoryDisk;
use tidewater_protocol::Height;

use crate::cluster::{Cluster, run_test};
use crate::validators::{pay_and_stop, start_all};

/// Gives every replica a copy of this store, and no log of votes.
fn restore_all(cluster: &mut Cluster, [store, _]: [MemoryDisk; 2]) {
    (0..4).for_each(|index| cluster.restore(index, [store.copy(), MemoryDisk::new()]));
    cluster.is_copy = [true; 4];
}

/// Starts the replicas, and returns their height and the reason for which none of them signs.
async fn start_refused(cluster: &mut Cluster) -> (Height, RestartRefusal) {
    start_all(cluster).await;
    cluster.sleep(10_000).await;
    let (height, refusal) = (committed(cluster), cluster.replica(0).restart_refusal().unwrap());
    for replica in (0..4).map(|index| cluster.replica(index)) {
        assert_eq!(replica.restart_refusal().as_ref(), Some(&refusal));
        assert!(replica.tip().borrow().is_none());
    }
    (height, refusal)
}

fn committed(cluster: &Cluster) -> Height {
    cluster.replica(0).store().committed()
}

async fn stop_all(cluster: &mut Cluster) {
    for index in 0..4 {
        cluster.crash(index).await;
    }
}

/// Waits for two seconds of blocks, and returns the heights that their events of an operator's word name.
async fn recorded_words(cluster: &Cluster) -> Vec<Height> {
    let (store, first) = (cluster.replica(1).store(), committed(cluster).0 + 1);
    while store.committed().0 < first {
        cluster.sleep(10).await;
    }
    cluster.sleep(2000).await;
    let records = (first..store.committed().0).map(|it| store.record(Height(it)).unwrap());
    let events = records.flat_map(|it| it.found().unwrap().events);
    let word = |event| if let LedgerEvent::Vouched { after } = event { Some(after) } else { None };
    events.filter_map(word).collect()
}

#[test]
fn a_cold_backup_goes_on_by_a_word_for_two_stores_which_the_next_block_records_once() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        restore_all(cluster, cluster.backup(0));
        let (height, refusal) = start_refused(cluster).await;
        assert_eq!(refusal, RestartRefusal::Unproven);
        assert!(!cluster.replica(0).vouch(height.next()));
        assert!(cluster.replica(0).vouch(height));
        cluster.sleep(10_000).await;
        assert_eq!(committed(cluster), height, "one replica's word could be a faulty replica's");

        assert!(cluster.replica(2).vouch(height));
        assert_eq!(recorded_words(cluster).await, [height]);
        cluster.pay_through(3).await;
    });
}

/// Replica 3 tells replica 0 that its store is current, so that one word starts it. It tells the others
/// that it votes without a word, and leaves the word out of its own blocks.
#[test]
fn a_byzantine_replica_cannot_keep_a_word_out_of_the_chain() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        restore_all(cluster, cluster.backup(0));
        let (height, _) = start_refused(cluster).await;
        cluster.tamper(|from, to, mut frame| {
            if let (3, Frame::Response(_, PeerResponse::Status(status))) = (from, &mut frame) {
                (status.has_current_store, status.is_running) = (to == 0, true);
                status.vouched_height = None;
            }
            Some(frame)
        });
        cluster.edit(3, |block, _| block.word = None);
        assert!(cluster.replica(0).vouch(height));
        cluster.sleep(10_000).await;
        assert!(cluster.replica(1).vouch(height), "it has joined without the word");
        assert_eq!(recorded_words(cluster).await, [height]);
    });
}

#[test]
fn a_word_is_recorded_with_its_own_height_although_the_first_blocks_leave_it_out() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        restore_all(cluster, cluster.backup(0));
        let (height, _) = start_refused(cluster).await;
        cluster.edit_all(move |block| {
            block.word = block.word.filter(|_| block.height > height.next())
        });
        assert!((0..2).all(|index| cluster.replica(index).vouch(height)));
        assert_eq!(recorded_words(cluster).await, [height]);
    });
}

#[test]
fn a_word_does_not_outlast_a_restart() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        restore_all(cluster, cluster.backup(0));
        let (height, _) = start_refused(cluster).await;
        assert!(cluster.replica(0).vouch(height));
        stop_all(cluster).await;
        start_refused(cluster).await;
        assert!(cluster.replica(1).vouch(height));
        cluster.sleep(10_000).await;
        assert_eq!(committed(cluster), height);
    });
}

#[test]
fn neither_a_word_nor_a_setting_overrides_a_later_header() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        let old = cluster.backup(0);
        start_all(cluster).await;
        pay_and_stop(cluster).await;
        restore_all(cluster, old);
        // The stores even pass for current.
        (cluster.is_copy, cluster.waives_silence) = ([false; 4], true);
        let (height, refusal) = start_refused(cluster).await;
        assert!(matches!(refusal, RestartRefusal::Restored(_)));
        for replica in (0..4).map(|index| cluster.replica(index)) {
            assert!(!replica.vouch(height));
            replica.vote_without_log(&[]);
        }
        cluster.sleep(10_000).await;
        assert_eq!(committed(cluster), height);
    });
}

#[test]
fn no_word_counts_while_the_validators_lack_their_logs_or_are_skipped() {
    for is_skipped in [false, true] {
        run_test(async |cluster| {
            let committee = pay_and_stop(cluster).await;
            committee.state.lock().memory = Some(Memory::Lost);
            committee.state.lock().are_down = is_skipped;
            cluster.waives_silence = is_skipped;
            restore_all(cluster, cluster.backup(0));
            let (height, refusal) = start_refused(cluster).await;
            assert_eq!(refusal, RestartRefusal::Unprovable);
            assert!((0..4).all(|index| !cluster.replica(index).vouch(height)));
        });
    }
}

#[test]
fn a_ledger_with_its_own_data_starts_without_its_committee_and_records_no_word() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await.state.lock().are_down = true;
        cluster.waives_silence = true;
        start_all(cluster).await;
        assert_eq!(recorded_words(cluster).await, []);
        cluster.pay_through(0).await;
    });
}

#[test]
fn restored_markers_of_the_first_start_do_not_make_empty_logs_a_proof() {
    run_test(async |cluster| {
        pay_and_stop(cluster).await;
        restore_all(cluster, cluster.backup(0));
        cluster.has_started = [false; 4];
        assert_eq!(start_refused(cluster).await.1, RestartRefusal::Unproven);
    });
}

#[test]
fn a_leader_cannot_record_a_word_that_nobody_gave() {
    run_test(async |cluster| {
        cluster.pay_through(0).await;
        cluster.edit(0, |block, _| block.word = Some(Height(block.height.0 - 1)));
        assert_eq!(recorded_words(cluster).await, []);
    });
}
