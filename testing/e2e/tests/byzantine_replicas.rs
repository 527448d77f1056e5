//! Byzantine ledger replicas, as real processes on small networks.

mod driver;

/// Replica 0 of both ledgers misbehaves throughout. Meanwhile another of ledger 0 loses its disk.
/// The others are first paused in turn, so that the attacker is needed for every quorum.
/// The run passes only if the audit is clean and each attacker did something.
fn play_beside_a_wiped_replica(behaviour: &str) {
    let scenario = format!(
        "network = {{ ledgers = 2, validators = 4, relayers = 1 }}
        traffic = {{ accounts = 100, refused = 0.05, invalid = 0.05, polls = 0.2 }}
        phase = [{{ seconds = 18, rate = 100 }}]
        fault = [
            {{ at = 0, do = 'byzantine', who = ['ledger/0..1/0'], behaviour = ['{behaviour}'] }},
            {{ at = 1, seconds = 1, do = 'pause', who = ['ledger/0..1/1'] }},
            {{ at = 3, seconds = 1.5, do = 'pause', who = ['ledger/0..1/2'] }},
            {{ at = 5.5, seconds = 2.5, do = 'pause', who = ['ledger/0..1/3'] }},
            {{ at = 12, seconds = 1, do = 'kill', who = ['ledger/0/1'], disk = 'empty' }},
        ]
        expect.evidence = 0"
    );
    driver::play(&scenario);
    play_without_pauses(behaviour);
}

/// The attacker leads every fourth view, before and after the wipe.
fn play_without_pauses(behaviour: &str) {
    driver::play(&format!(
        "network = {{ ledgers = 2, validators = 4, relayers = 1 }}
        traffic = {{ accounts = 100, refused = 0.05, invalid = 0.05, polls = 0.2 }}
        phase = [{{ seconds = 10, rate = 100 }}]
        fault = [
            {{ at = 0, do = 'byzantine', who = ['ledger/0..1/0'], behaviour = ['{behaviour}'] }},
            {{ at = 4, seconds = 1, do = 'kill', who = ['ledger/0/1'], disk = 'empty' }},
        ]
        expect.evidence = 0"
    ));
}

#[test]
fn a_leader_with_two_proposals_cannot_fork_its_ledger() {
    play_beside_a_wiped_replica("equivocate");
}

#[test]
fn a_lying_replica_misleads_no_client_validator_relayer_or_peer() {
    play_beside_a_wiped_replica("lie");
}

#[test]
fn a_censor_keeps_nothing_out_of_its_ledger() {
    play_beside_a_wiped_replica("censor");
}

#[test]
fn a_flood_of_the_largest_frames_stalls_no_ledger_and_no_replica_that_catches_up() {
    play_beside_a_wiped_replica("flood");
}

#[test]
fn leaders_that_omit_work_hold_time_still_or_pad_their_blocks_stop_no_lane_and_keep_no_replica_out()
{
    driver::play(
        "drain_timeout_s = 30
        network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic = { accounts = 100 }
        phase = [{ seconds = 12, rate = 100 }]
        fault = [
            { at = 0, do = 'byzantine', who = ['ledger/0..2/0'], behaviour = ['clock', 'omit', 'oversize'] },
            { at = 4, seconds = 1, do = 'kill', who = ['ledger/0..2/1'], disk = 'empty' },
        ]
        expect.evidence = 0",
    );
}

#[test]
fn a_leader_whose_blocks_seem_to_deliver_the_next_messages_stops_no_lane() {
    driver::play(
        "drain_timeout_s = 15
        network = { ledgers = 2, validators = 4, relayers = 1 }
        traffic = { accounts = 100 }
        phase = [{ seconds = 25, rate = 300 }]
        fault = [{ at = 0, do = 'byzantine', who = ['ledger/0/0'], behaviour = ['forge'] }]
        expect = { evidence = 0, max_ms = 4000 }",
    );
}
