"""A SQLite ledger with its Tidewater connector. docs/building/connectors.md is the guide.

`ledger.py serve` runs the connector on TIDEWATER_SOCKET. The other commands, in COMMANDS, are the
ledger's application. Both keep everything in one database, in the folder TIDEWATER_DATA.
"""

import hashlib
import os
import re
import secrets
import socket
import sqlite3
import sys
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

import grpc

import connector_pb2 as pb
import connector_pb2_grpc

# Amounts are decimal text, because SQLite's integers end at 2^63. So no balance can overflow.
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS accounts (name BLOB PRIMARY KEY);
CREATE TABLE IF NOT EXISTS balances (account BLOB, asset TEXT, amount TEXT, PRIMARY KEY (account, asset));
CREATE TABLE IF NOT EXISTS notices (recipient BLOB, source TEXT, sender BLOB, text BLOB);
CREATE TABLE IF NOT EXISTS sends (
    id INTEGER PRIMARY KEY AUTOINCREMENT, destination TEXT, sender BLOB, recipient BLOB,
    asset TEXT, amount TEXT, data BLOB, state TEXT DEFAULT 'waiting', sequence INTEGER);
CREATE INDEX IF NOT EXISTS sends_by_state ON sends (state, destination, sequence);
CREATE TABLE IF NOT EXISTS records (log INTEGER, position INTEGER, data BLOB, PRIMARY KEY (log, position));
CREATE TABLE IF NOT EXISTS agent (id INTEGER PRIMARY KEY, lease INTEGER, last_result BLOB);
CREATE TABLE IF NOT EXISTS keys (sender BLOB, key BLOB, send INTEGER UNIQUE, PRIMARY KEY (sender, key));
CREATE TABLE IF NOT EXISTS gate (id INTEGER PRIMARY KEY, run TEXT, checked_run TEXT, replayed_from INTEGER);
CREATE TABLE IF NOT EXISTS unposted (effect BLOB);
CREATE TABLE IF NOT EXISTS times (send INTEGER PRIMARY KEY, sent_ms INTEGER, ended_ms INTEGER);
INSERT OR IGNORE INTO agent VALUES (1, 0, x'');
INSERT OR IGNORE INTO gate VALUES (1, '', '', 0);
"""

# The fields of an `Outgoing`. The last is the one that `max_bytes` counts.
OUTGOING = ["id", "key", "destination", "sender", "recipient", "asset", "amount", "extra", "data"]
SELECT_SENDS = """SELECT id, coalesce(key, x''), destination, sends.sender, recipient, asset, amount,
    CAST(coalesce(sent_ms, '') AS BLOB), data
    FROM sends LEFT JOIN keys ON keys.send = id LEFT JOIN times ON times.send = id"""


def connect():
    path = os.path.join(os.environ["TIDEWATER_DATA"], "ledger.db")
    return closing(sqlite3.connect(path, timeout=60, isolation_level=None))


@contextmanager
def transaction(write=True):
    """Commits durably on success, and rolls back on an exception. Writers exclude each other."""
    with connect() as db, db:
        db.execute("PRAGMA synchronous = FULL")
        db.execute("BEGIN IMMEDIATE" if write else "BEGIN")
        yield db


def marks() -> Path:
    """The folder of the gate's marks. It is in memory, so that no backup and no snapshot of a disk has it."""
    name = hashlib.sha256(os.fsencode(os.path.realpath(os.environ["TIDEWATER_DATA"]))).hexdigest()
    return Path("/dev/shm", f"tidewater-{name[:32]}")


def is_checked(db: sqlite3.Connection) -> bool:
    """Whether the agent has checked the database, and no older copy has replaced it since."""
    mark = db.execute("SELECT checked_run FROM gate").fetchone()[0]
    return bool(mark) and (marks() / mark).exists()


def commit_with_mark(db: sqlite3.Connection) -> None:
    """Commits with a new mark, a random name in both the database and `marks`. Every earlier copy loses its own."""
    new = secrets.token_hex()
    marks().mkdir(0o700, exist_ok=True)
    others = list(marks().iterdir())
    (marks() / new).touch()
    db.execute("UPDATE gate SET checked_run = ?", [new])
    db.commit()
    for mark in others:  # The old one stays until now, in case the commit fails.
        mark.unlink(missing_ok=True)


def begin_run(db: sqlite3.Connection) -> None:
    """Shuts the gate of a database that may be an old copy."""
    db.execute("UPDATE gate SET run = ?, checked_run = NULL", [secrets.token_hex()])


def notice_restore(db: sqlite3.Connection) -> None:
    if db.execute("SELECT checked_run FROM gate").fetchone()[0] and not is_checked(db):
        begin_run(db)


def has_account(db, account):
    return db.execute("SELECT 1 FROM accounts WHERE name = ?", [account]).fetchone() is not None


def get_balance(db, account, asset):
    row = db.execute("SELECT amount FROM balances WHERE account = ? AND asset = ?", [account, asset]).fetchone()
    return int(row[0]) if row else 0


def add_to_balance(db, account, asset, amount):
    total = get_balance(db, account, asset) + amount
    db.execute("REPLACE INTO balances VALUES (?, ?, ?)", [account, asset, str(total)])


def open_account(account):
    with transaction() as db:
        db.execute("INSERT OR IGNORE INTO accounts VALUES (?)", [account.encode()])
    return account


def balance(account, asset):
    with transaction(write=False) as db:
        return get_balance(db, account.encode(), asset)


def address(text):
    """`0x` and hexadecimal digits stand for the bytes that they spell, as an EVM chain's address does."""
    return bytes.fromhex(text[2:]) if re.fullmatch("0x([0-9a-fA-F]{2})*", text) else text.encode()


def send(sender, destination, recipient, asset, amount, data="", key=""):
    """Debits the sender and stores a waiting send in one transaction. A notice has no asset or amount.

    A repeat of the sender's `key` returns the first send's id, and debits nothing. With other contents it fails."""
    fields = [sender, destination, recipient, asset, amount, key]
    if len(data.encode()) > 2**20 or any(len(field.encode()) > 255 for field in fields):
        sys.exit("The send is too large.")
    if (asset or amount) and not (asset and amount.isascii() and amount.isdigit()):
        sys.exit("A transfer needs an asset, and an amount in minor units.")
    sender = sender.encode()
    with transaction() as db:
        new = pb.Outgoing(destination=destination, sender=sender, recipient=address(recipient), asset=asset)
        new.amount, new.data, new.key = amount, data.encode(), key.encode()
        if row := db.execute(SELECT_SENDS + " WHERE keys.sender = ? AND key = ?", [sender, new.key]).fetchone():
            new.id = row[0]
            is_repeat = contents(new) == contents(outgoing(row))
            return new.id if is_repeat else sys.exit(f"The key belongs to send {new.id}, which differs.")
        if not is_checked(db) or db.execute("SELECT replayed_from FROM gate").fetchone()[0]:
            sys.exit("The ledger takes no send until its agent has checked it, and its gate is open after a replay.")
        if not has_account(db, sender) or get_balance(db, sender, asset) < int(amount or 0):
            sys.exit("The sender has no account, or too small a balance.")
        send_id = insert_send(db, new, "waiting")
        commit_with_mark(db)
        return send_id


def insert_send(db: sqlite3.Connection, new: pb.Outgoing, state: str) -> int | None:
    """Stores a send with its key, and debits its sender. One without an id gets the next. `extra` is its time."""
    if new.asset:
        add_to_balance(db, new.sender, new.asset, -int(new.amount))
    row = [new.id or None, new.destination, new.sender, new.recipient, new.asset, new.amount, new.data, state]
    send_id = db.execute("INSERT INTO sends VALUES (?, ?, ?, ?, ?, ?, ?, ?, NULL)", row).lastrowid
    if new.key:
        db.execute("INSERT INTO keys VALUES (?, ?, ?)", [new.sender, new.key, send_id])
    db.execute("REPLACE INTO times VALUES (?, ?, NULL)", [send_id, int(new.extra or time.time_ns() // 10**6)])
    return send_id


def outgoing(row: tuple[int | str | bytes, ...]) -> pb.Outgoing:
    return pb.Outgoing(**dict(zip(OUTGOING, row, strict=True)))


def contents(send: pb.Outgoing) -> list[object]:
    """All of a send but its time, which a repeat need not have."""
    return [getattr(send, name) for name in OUTGOING if name != "extra"]


def show_send(column, send_id):
    """Returns a send's `state`, `sequence` or one of its times. Its message id is THIS_LEDGER/DESTINATION/SEQUENCE."""
    with transaction(write=False) as db:
        query = f"SELECT {column} FROM sends LEFT JOIN times ON send = id WHERE id = ?"
        row = db.execute(query, [send_id]).fetchone()
    return row[0] if row else sys.exit("There is no such send.")


def return_send(db: sqlite3.Connection, send_id: int) -> None:
    update = "UPDATE sends SET state = 'returned' WHERE id = ? RETURNING sender, asset, amount"
    for sender, asset, amount in db.execute(update, [send_id]).fetchall():
        if asset:
            add_to_balance(db, sender, asset, int(amount))


def up_to_bytes(rows, max_bytes):
    """Yields rows, and stops after the one that brings the total of their last column to `max_bytes`."""
    for row in rows:
        yield row
        max_bytes -= len(row[-1])
        if max_bytes <= 0:
            return


def last_result(db):
    return pb.StepResult.FromString(db.execute("SELECT last_result FROM agent").fetchone()[0])


def check_lease(db, lease, context):
    if db.execute("SELECT lease FROM agent").fetchone()[0] != lease:
        context.abort(grpc.StatusCode.ABORTED, "another agent has the lease")


def skip_ids(db: sqlite3.Connection) -> None:
    """Numbers new sends above any that a lost copy has given. That made fewer than one in a microsecond."""
    last = time.time_ns() // 1000
    if not db.execute("SELECT 1 FROM sqlite_sequence WHERE name = 'sends' AND seq >= ?", [last]).fetchone():
        db.execute("DELETE FROM sqlite_sequence WHERE name = 'sends'")
        db.execute("INSERT INTO sqlite_sequence VALUES ('sends', ?)", [last])


def apply_effects(db: sqlite3.Connection, effects: Iterable[pb.Effect]) -> list[int]:
    """Applies each effect whose recipient has an account, and returns the indexes of the others."""
    effects = list(effects)
    known = {name for name in {it.recipient for it in effects} if has_account(db, name)}
    totals: Counter[tuple[bytes, str]] = Counter()
    for effect in (it for it in effects if it.recipient in known):
        if effect.kind == pb.EFFECT_KIND_NOTICE:
            notice = [effect.recipient, effect.source, effect.sender, effect.data]
            db.execute("INSERT INTO notices VALUES (?, ?, ?, ?)", notice)
        else:  # A transfer, a refund and a pay-out are all credits.
            totals[effect.recipient, effect.asset] += int(effect.amount)
    for (account, asset), total in totals.items():  # A busy account is written once in a step.
        add_to_balance(db, account, asset, total)
    return [index for index, effect in enumerate(effects) if effect.recipient not in known]


def post(db: sqlite3.Connection, effects: list[pb.Effect]) -> None:
    """Applies effects that have been signed for. Those that the books refuse are kept as unposted."""
    for index in apply_effects(db, effects):
        db.execute("INSERT INTO unposted VALUES (?)", [effects[index].SerializeToString()])


def set_end_time(db: sqlite3.Connection, send_id: int, time_ms: int) -> None:
    """Dates an outcome by its step, and not by the clock, so that a replay gives the same date."""
    upsert = "INSERT INTO times VALUES (?, NULL, ?) ON CONFLICT (send) DO UPDATE SET ended_ms = excluded.ended_ms"
    db.execute(upsert, [send_id, time_ms])


def begin_step(db: sqlite3.Connection, request: pb.CommitRequest, context: grpc.ServicerContext) -> None:
    """Checks a step, and handles the fields that `Commit` and `Replay` treat alike."""
    check_lease(db, request.lease, context)
    if request.step != last_result(db).step + 1:
        context.abort(grpc.StatusCode.ABORTED, "this is not the next step")
    # This ledger ignores `ledgers`, `assets` and `releases`, so it keeps every proof.
    for record in request.records:
        db.execute("REPLACE INTO records VALUES (?, ?, ?)", [record.log, record.position, record.data])
    for prefix in request.deletions:
        db.execute("DELETE FROM records WHERE log = ? AND position < ?", [prefix.log, prefix.before])
    for item in request.numbered:
        db.execute("UPDATE sends SET state = 'numbered', sequence = ? WHERE id = ?", [item.sequence, item.send])
    for item in request.returned:
        return_send(db, item.send)
        set_end_time(db, item.send, request.time_ms)
    # Outcomes move no value: a refused transfer's amount comes back in a refund effect.
    changes = [("unknown", "numbered", it.destination, it.start, it.before - 1) for it in request.unknown]
    changes += [("refused", "numbered", it.destination, it.sequence, it.sequence) for it in request.refused]
    changes += [("delivered", "numbered", it.destination, it.start, it.before - 1) for it in request.settled]
    for state in ("numbered", "delivered", "unknown"):
        changes += [("refused", state, it.destination, it.sequence, it.sequence) for it in request.corrections]
    sql = "UPDATE sends SET state = ? WHERE state = ? AND destination = ? AND sequence BETWEEN ? AND ? RETURNING id"
    for change in changes:
        for (send_id,) in db.execute(sql, change).fetchall():
            set_end_time(db, send_id, request.time_ms)


def put_back(db: sqlite3.Connection, request: pb.CommitRequest, context: grpc.ServicerContext) -> pb.ReplayReply:
    """Marks each recorded send as taken, or else inserts and debits it. That can leave a balance below zero."""
    reply = pb.ReplayReply()
    for recorded in request.recorded_sends:
        query = SELECT_SENDS + " WHERE id IN (?, (SELECT send FROM keys WHERE sender = ? AND key = ?))"
        found = [outgoing(row) for row in db.execute(query, [recorded.id, recorded.sender, recorded.key])]
        take = "UPDATE sends SET state = 'taken' WHERE id = ? AND state = 'waiting'"
        if [contents(it) for it in found] == [contents(recorded)] and db.execute(take, [recorded.id]).rowcount:
            if recorded.extra:  # The stored send may be a later repeat.
                db.execute("UPDATE times SET sent_ms = ? WHERE send = ?", [int(recorded.extra), recorded.id])
            continue
        for other in found:
            if not (request.cancels_conflicts and db.execute(take, [other.id]).rowcount):
                cause = f"send {other.id} has the id or the key of the recorded send {recorded.id}"
                context.abort(grpc.StatusCode.ALREADY_EXISTS, cause)
            return_send(db, other.id)
            db.execute("DELETE FROM sends WHERE id = ?", [other.id])
            db.execute("DELETE FROM keys WHERE send = ?", [other.id])
            reply.cancelled.append(other)
        reply.inserted.append(insert_send(db, recorded, "taken"))
    return reply


def check_run(db: sqlite3.Connection, run: str, context: grpc.ServicerContext) -> None:
    if db.execute("SELECT run FROM gate").fetchone()[0] != run:
        context.abort(grpc.StatusCode.ABORTED, "the connector has restarted, or its database was restored")


class Connector(connector_pb2_grpc.ConnectorServicer):
    """The calls. Any exception rolls back and fails the call, after which the agent calls Open."""

    def Open(self, request, context):
        if request.version != 1:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "this connector supports only version 1")
        with transaction() as db:
            notice_restore(db)
            db.execute("UPDATE agent SET lease = ?", [request.lease])
            return last_result(db)

    def Commit(self, request, context):
        with transaction() as db:
            begin_step(db, request, context)
            result = pb.StepResult(step=request.step)
            unposted = db.execute("DELETE FROM unposted RETURNING effect").fetchall()
            post(db, [pb.Effect.FromString(effect) for (effect,) in unposted])
            (is_restoring,) = db.execute("SELECT replayed_from FROM gate").fetchone()
            for index in apply_effects(db, request.effects):
                if is_restoring and request.effects[index].kind == pb.EFFECT_KIND_REFUND:
                    post(db, [request.effects[index]])  # Its account may have yet to be opened again.
                else:
                    result.refusals.add(index=index, reason=pb.REFUSAL_REASON_UNKNOWN_RECIPIENT)
            for take in request.takes:
                # No waiting send has a sequence, and naming it lets the index give the order.
                query = SELECT_SENDS + " WHERE state = 'waiting' AND destination = ? ORDER BY sequence, id LIMIT ?"
                for row in list(up_to_bytes(db.execute(query, [take.destination, take.max_sends]), take.max_bytes)):
                    db.execute("UPDATE sends SET state = 'taken' WHERE id = ?", [row[0]])
                    result.sends.append(outgoing(row))
            # The agent commits only once it has checked the store. One that lacks no step may still lack waiting sends.
            if not is_checked(db) and request.step > 1:
                skip_ids(db)
            db.execute("UPDATE agent SET last_result = ?", [result.SerializeToString()])
            commit_with_mark(db)
            return result

    def Replay(self, request: pb.CommitRequest, context: grpc.ServicerContext) -> pb.ReplayReply:
        with transaction() as db:
            check_run(db, request.run, context)
            begin_step(db, request, context)
            refused = {it.index for it in request.recorded_refusals}
            post(db, [effect for index, effect in enumerate(request.effects) if index not in refused])
            reply = put_back(db, request, context)
            shut = "UPDATE gate SET checked_run = NULL, replayed_from = iif(replayed_from, replayed_from, ?)"
            db.execute(shut, [request.step])
            result = pb.StepResult(step=request.step, refusals=request.recorded_refusals, sends=request.recorded_sends)
            db.execute("UPDATE agent SET last_result = ?", [result.SerializeToString()])
            return reply

    def Describe(self, request: pb.DescribeRequest, context: grpc.ServicerContext) -> pb.StoreStatus:
        with transaction() as db:
            notice_restore(db)
            query = "SELECT run, replayed_from, (SELECT count(*) FROM unposted) FROM gate"
            run, first, unposted = db.execute(query).fetchone()
            effects = [pb.Effect.FromString(it) for (it,) in db.execute("SELECT effect FROM unposted LIMIT 50000")]
        credits = [it for it in effects if it.kind in (pb.EFFECT_KIND_TRANSFER, pb.EFFECT_KIND_REFUND)]
        server = f"{socket.gethostname()}:{os.path.abspath(os.environ['TIDEWATER_DATA'])}"
        return pb.StoreStatus(
            server=server,
            run=run,
            can_replay=True,
            replayed_from=first,
            unposted=unposted,
            has_exact_addresses=True,
            unposted_credits=[pb.UnpostedCredit(source=it.source, sequence=it.sequence) for it in credits],
        )

    def OpenGate(self, request: pb.OpenGateRequest, context: grpc.ServicerContext) -> pb.OpenGateReply:
        with transaction() as db:
            check_run(db, request.run, context)
            db.execute("UPDATE gate SET replayed_from = 0")
        return pb.OpenGateReply()

    def Poll(self, request, context):
        with transaction(write=request.is_restoring) as db:
            check_lease(db, request.lease, context)
            if request.is_restoring:
                db.execute("UPDATE gate SET checked_run = NULL")
            rows = db.execute("SELECT DISTINCT destination FROM sends WHERE state = 'waiting' LIMIT 1024")
            return pb.PollReply(destinations=[name for (name,) in rows])

    def Load(self, request, context):
        with transaction(write=False) as db:
            query = "SELECT position, data FROM records WHERE log = ? AND position >= ? ORDER BY position LIMIT ?"
            rows = up_to_bytes(db.execute(query, [request.log, request.start, request.max_records]), request.max_bytes)
            return pb.LoadReply(records=[pb.Record(log=request.log, position=at, data=data) for at, data in rows])


def serve():
    os.umask(0o077)  # Whoever can connect to the socket can credit any account.
    limits = [(f"grpc.max_{way}_message_length", 256 << 20) for way in ("receive", "send")]
    server = grpc.server(ThreadPoolExecutor(8), options=limits)
    connector_pb2_grpc.add_ConnectorServicer_to_server(Connector(), server)
    with connect() as db:  # While one connection stays open, SQLite keeps its write-ahead log between calls.
        db.executescript(SCHEMA)
        begin_run(db)
        server.add_insecure_port("unix:" + os.environ["TIDEWATER_SOCKET"])  # gRPC replaces an old socket file.
        server.start()
        server.wait_for_termination()


COMMANDS = {"serve": serve, "open": open_account, "balance": balance, "send": send}
COMMANDS |= {"status": partial(show_send, "state"), "sequence": partial(show_send, "sequence")}
COMMANDS |= {"sent-ms": partial(show_send, "sent_ms"), "ended-ms": partial(show_send, "ended_ms")}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in COMMANDS:
        sys.exit(f"Usage: ledger.py {'|'.join(COMMANDS)} [ARGUMENT...]")
    print(COMMANDS[sys.argv[1]](*sys.argv[2:]))
