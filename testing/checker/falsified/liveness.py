"""Records in which something comes late, or never."""

from ..checks import fault_model, liveness
from ..formats import Acknowledged, Adoption
from .registry import caught_by


@caught_by(liveness.messages_arrive_within_ten_seconds)
def one_ledger_is_a_minute_late(history):
    history.timed = True
    history.announced = [(time + 60 * (f.header.ledger == 1), node, f) for time, node, f in history.announced]


def stall(history, since):
    """Holds the play to the promised speed, and makes a minute pass at one moment."""
    history.timed = True
    history.announced = [(time + 60 * (time > since), *rest) for time, *rest in history.announced]
    history.notes["fault"] = [(time + 60 * (time > since), *rest) for time, *rest in history.notes["fault"]]


def when(history, fault, prefix):
    return next(time for time, kind, names in history.notes["fault"] if kind == fault and names[0].startswith(prefix))


@caught_by(liveness.messages_arrive_within_ten_seconds, "outage")
def a_stall_outlasts_its_partition(history):
    stall(history, when(history, "SIGCONT", "cable/"))


@caught_by(liveness.messages_arrive_within_ten_seconds, "outage")
def tolerated_faults_stall_the_lanes(history):
    stall(history, when(history, "SIGCONT", "cable/") - 0.001)
    history.notes["fault"] = [note for note in history.notes["fault"] if not note[2][0].startswith("cable/")]


@caught_by(liveness.messages_arrive_within_ten_seconds, "fork")
def a_lane_stalls_once_it_is_recovered(history):
    stall(history, fault_model.adopted(history, 0, 1))


@caught_by(liveness.messages_arrive_within_ten_seconds, "fork")
def a_stall_hides_in_a_stop_that_never_ends(history):
    stall(history, fault_model.adopted(history, 0, 1))
    for block in (block for chain in history.chains.values() for block in chain):
        block.submissions[:] = [item for item in block.submissions if not isinstance(item, Adoption)]


@caught_by(liveness.a_freeze_reaches_every_ledger_within_two_seconds, "fork")
def one_ledger_freezes_a_minute_late(history):
    history.timed = True
    history.announced = [(time + 60 * (f.header.ledger == 2), node, f) for time, node, f in history.announced]


@caught_by(liveness.a_freeze_reaches_every_ledger_within_two_seconds, "fork")
def a_late_freeze_hides_in_an_absence_of_relayers_that_never_ends(history):
    one_ledger_freezes_a_minute_late(history)
    history.notes["fault"] = [(0, "kill", ["relayer/0"])]


@caught_by(liveness.nothing_is_left_behind)
def a_lane_is_never_acknowledged(history):
    for block in history.chains[0]:
        block.entries[:] = [entry for entry in block.entries if not isinstance(entry, Acknowledged)]


@caught_by(liveness.the_full_load_is_carried)
def twice_the_load_was_offered(history):
    history.timed, history.rate = True, 2 * history.rate


@caught_by(liveness.nothing_is_left_behind)
def the_last_run_never_arrives(history):
    entry, block, _ = history.arrivals[0, 1][-1]
    block.entries.remove(entry)


@caught_by(liveness.an_operators_commands_work_at_the_first_try)
def a_command_fails(history):
    history.notes["command"].append((0, ["committee", "approve"], 1, b"", b""))


@caught_by(liveness.every_replica_leads_in_its_turn, "fork")
def one_replica_never_leads(history):
    _, _, id = history.notes["singled out"][0]
    for block in history.chains[0]:
        block.entries[:] = [entry for entry in block.entries if getattr(entry, "id", None) != id]


@caught_by(liveness.the_public_is_served_unless_a_node_is_closed, "outage")
def a_closed_replica_serves_an_unlisted_key(history):
    history.notes["stranger"].append((0, "ledger/0/0", True, True))


@caught_by(liveness.the_public_is_served_unless_a_node_is_closed)
def an_open_replica_serves_no_stranger(history):
    history.notes["stranger"].append((0, "ledger/0/0", False, False))
