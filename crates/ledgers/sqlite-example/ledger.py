"""A SQLite ledger with its Tidewater connector. docs/building/connectors.md is the guide.

`ledger.py serve` runs the connector on TIDEWATER_SOCKET. The other commands, in COMMANDS, are the
ledger's application. Both keep everything in one database, in the folder TIDEWATER_DATA.
"""

import os
import re
import sqlite3
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial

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
CREATE TABLE IF NOT EXISTS restoring (id INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS lost (
    destination TEXT, sequence INTEGER, sender BLOB, asset TEXT, amount TEXT, may_be_in_doubt INTEGER);
INSERT OR IGNORE INTO agent VALUES (1, 0, x'');
"""

# Joins a lost payment to each send that it may be. Such a send has its debit already.
MAY_BE_THE_SAME = """lost.may_be_in_doubt AND (lost.destination, lost.sender, lost.asset, ltrim(lost.amount, '0'))
    = (sends.destination, sends.sender, sends.asset, ltrim(sends.amount, '0'))"""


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


def send(sender, destination, recipient, asset, amount, data=""):
    """Debits the sender and stores a waiting send in one transaction. A notice has no asset or amount."""
    fields = [sender, destination, recipient, asset, amount]
    if len(data.encode()) > 2**20 or any(len(field.encode()) > 255 for field in fields):
        sys.exit("The send is too large.")
    if (asset or amount) and not (asset and amount.isascii() and amount.isdigit()):
        sys.exit("A transfer needs an asset, and an amount in minor units.")
    sender = sender.encode()
    with transaction() as db:
        if db.execute("SELECT 1 FROM restoring").fetchone():
            sys.exit("The ledger was restored, and takes no send until its lost payments are debited.")
        if db.execute("SELECT 1 FROM lost WHERE sender = ?", [sender]).fetchone():
            sys.exit("The sender has a send in doubt that may be a lost payment. Resolve that first.")
        if not has_account(db, sender) or get_balance(db, sender, asset) < int(amount or 0):
            sys.exit("The sender has no account, or too small a balance.")
        if asset:
            add_to_balance(db, sender, asset, -int(amount))
        insert = "INSERT INTO sends (destination, sender, recipient, asset, amount, data) VALUES (?, ?, ?, ?, ?, ?)"
        return db.execute(insert, [destination, sender, address(recipient), asset, amount, data.encode()]).lastrowid


def show_send(column, send_id):
    """Returns a send's `state` or `sequence`. Its message id is THIS_LEDGER/DESTINATION/SEQUENCE."""
    with transaction(write=False) as db:
        row = db.execute(f"SELECT {column} FROM sends WHERE id = ?", [send_id]).fetchone()
    return row[0] if row else sys.exit("There is no such send.")


def return_send(db: sqlite3.Connection, send_id: int) -> None:
    update = "UPDATE sends SET state = 'returned' WHERE id = ? RETURNING sender, asset, amount"
    for sender, asset, amount in db.execute(update, [send_id]).fetchall():
        if asset:
            add_to_balance(db, sender, asset, int(amount))


def debit_lost_payments(db: sqlite3.Connection) -> None:
    """Debits each lost payment that no undecided send may be. That can leave a balance below zero."""
    undecided = f"SELECT 1 FROM sends WHERE state IN ('waiting', 'taken', 'in_doubt') AND {MAY_BE_THE_SAME}"
    delete = f"DELETE FROM lost WHERE NOT EXISTS ({undecided}) RETURNING sender, asset, amount"
    for sender, asset, amount in db.execute(delete).fetchall():
        add_to_balance(db, sender, asset, -int(amount))


def resolve(send_id: str, state: str, sequence: str = "") -> str:
    """Ends the doubt about a send. `sequence` is the number under which a delivered one was credited."""
    with transaction() as db:
        if not db.execute("SELECT 1 FROM sends WHERE id = ? AND state = 'in_doubt'", [send_id]).fetchone():
            sys.exit("That send is not in doubt.")
        if state == "delivered":
            query = f"SELECT lost.sequence, lost.rowid FROM lost JOIN sends ON {MAY_BE_THE_SAME} WHERE id = ?"
            if equal := dict(db.execute(query, [send_id])):
                # An equal payment that its destination has pruned has a lower number than any that is listed.
                if not (sequence.isdecimal() and (int(sequence) in equal or int(sequence) < min(equal))):
                    sys.exit(f"Add the send's sequence number, which is one of {sorted(equal)} or lower than those.")
                db.execute("DELETE FROM lost WHERE rowid = ?", [equal.get(int(sequence))])
        elif state == "returned":
            return_send(db, int(send_id))
        elif state != "waiting":
            sys.exit("A send in doubt becomes delivered, returned or waiting.")
        db.execute("UPDATE sends SET state = ? WHERE id = ?", [state, send_id])
        debit_lost_payments(db)
    return state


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


def set_restoring(db: sqlite3.Connection, is_restoring: bool) -> None:
    """While the table has a row, `send` fails, so that no account spends a lost payment's value again."""
    db.execute("INSERT OR IGNORE INTO restoring VALUES (1)" if is_restoring else "DELETE FROM restoring")


def skip_lost_ids(db: sqlite3.Connection, era: int) -> None:
    """Numbers new sends above any that a history from before this era's restore has used."""
    query = "SELECT 1 FROM sqlite_sequence WHERE name = 'sends' AND seq >= ?"
    if era and not db.execute(query, [first := era * 10**12]).fetchone():
        db.execute("DELETE FROM sqlite_sequence WHERE name = 'sends'")
        db.execute("INSERT INTO sqlite_sequence VALUES ('sends', ?)", [first])


class Connector(connector_pb2_grpc.ConnectorServicer):
    """The four calls. Any exception rolls back and fails the call, after which the agent calls Open."""

    def Open(self, request, context):
        if request.version != 1:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "this connector supports only version 1")
        with transaction() as db:
            db.execute("UPDATE agent SET lease = ?", [request.lease])
            return last_result(db)

    def Commit(self, request, context):
        with transaction() as db:  # The `return` below commits before gRPC sends the reply.
            check_lease(db, request.lease, context)
            if request.step != last_result(db).step + 1:
                context.abort(grpc.StatusCode.ABORTED, "this is not the next step")
            result = pb.StepResult(step=request.step)
            # This ledger ignores `ledgers`, `assets` and `releases`, so it keeps every proof.
            for record in request.records:
                db.execute("REPLACE INTO records VALUES (?, ?, ?)", [record.log, record.position, record.data])
            for prefix in request.deletions:
                db.execute("DELETE FROM records WHERE log = ? AND position < ?", [prefix.log, prefix.before])
            for item in request.numbered:
                db.execute("UPDATE sends SET state = 'numbered', sequence = ? WHERE id = ?", [item.sequence, item.send])
            for item in request.returned:
                return_send(db, item.send)
            known = {name for name in {it.recipient for it in request.effects} if has_account(db, name)}
            totals: Counter[tuple[bytes, str]] = Counter()
            for index, effect in enumerate(request.effects):
                if effect.recipient not in known:
                    result.refusals.add(index=index, reason=pb.REFUSAL_REASON_UNKNOWN_RECIPIENT)
                elif effect.kind == pb.EFFECT_KIND_NOTICE:
                    notice = [effect.recipient, effect.source, effect.sender, effect.data]
                    db.execute("INSERT INTO notices VALUES (?, ?, ?, ?)", notice)
                else:  # A transfer, a refund and a pay-out are all credits.
                    totals[effect.recipient, effect.asset] += int(effect.amount)
            for (account, asset), total in totals.items():  # A busy account is written once in a step.
                add_to_balance(db, account, asset, total)
            # Outcomes move no value: a refused transfer's amount comes back in a refund effect.
            sql = "UPDATE sends SET state = ? WHERE state = 'numbered' AND destination = ? AND sequence BETWEEN ? AND ?"
            for item in request.refused:
                db.execute(sql, ["refused", item.destination, item.sequence, item.sequence])
            for item in request.settled:
                db.execute(sql, ["delivered", item.destination, item.start, item.before - 1])
            for take in request.takes:
                columns = ["id", "destination", "sender", "recipient", "asset", "amount", "data"]
                query = f"SELECT {','.join(columns)} FROM sends WHERE state = 'waiting' AND destination = ?"
                # No waiting send has a sequence, and naming it lets the index give the order.
                rows = db.execute(query + " ORDER BY sequence, id LIMIT ?", [take.destination, take.max_sends])
                for row in list(up_to_bytes(rows, take.max_bytes)):
                    db.execute("UPDATE sends SET state = 'taken' WHERE id = ?", [row[0]])
                    result.sends.add(**dict(zip(columns, row, strict=True)))
            # These two follow a restore from a backup.
            for item in request.recalled:
                state = "delivered" if item.is_delivered else "in_doubt"
                db.execute("UPDATE sends SET state = ? WHERE id = ?", [state, item.send])
            for item in request.lost:
                payment = [item.destination, item.sequence, item.sender, item.asset, item.amount, item.may_be_in_doubt]
                db.execute("INSERT INTO lost VALUES (?, ?, ?, ?, ?, ?)", payment)
            debit_lost_payments(db)
            skip_lost_ids(db, request.numbered_era)
            set_restoring(db, request.is_restoring)
            db.execute("UPDATE agent SET last_result = ?", [result.SerializeToString()])
            return result

    def Poll(self, request, context):
        with transaction(write=request.is_restoring) as db:
            check_lease(db, request.lease, context)
            if request.is_restoring:
                set_restoring(db, True)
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
        server.add_insecure_port("unix:" + os.environ["TIDEWATER_SOCKET"])  # gRPC replaces an old socket file.
        server.start()
        server.wait_for_termination()


COMMANDS = {"serve": serve, "open": open_account, "balance": balance, "send": send, "resolve": resolve}
COMMANDS |= {"status": partial(show_send, "state"), "sequence": partial(show_send, "sequence")}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in COMMANDS:
        sys.exit(f"Usage: ledger.py {'|'.join(COMMANDS)} [ARGUMENT...]")
    print(COMMANDS[sys.argv[1]](*sys.argv[2:]))
