"""Times each feature through each interface on a new local network, and prints a Markdown table.

    cargo build --release --bin tidewater --example sdk_calls
    testing/regressions/venv.sh
    export PYTHONPATH=sdk/python/src
    testing/regressions/.venv/bin/python testing/features.py target/release

It needs PostgreSQL's server and anvil. A cell is the median and the worst of five runs, in
milliseconds, after one that warms up. A dash marks what is not timed through that interface.
Every run checks its answer. A send ends with the receipt of its last message, and in SQL with its
outcome, which takes a second certificate. The HTTP column signs beforehand and verifies nothing.
Rust verifies in a process that remembers valid signatures, and the others in a new one.
"""

import ctypes
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import median
from typing import Any
from uuid import uuid4

import httpx
import psycopg
import tidewater as sdk
from tidewater.receipt import Accepted
from tidewater.transaction import Send

Job = Callable[[], object]
Payload = sdk.Transfer | sdk.Notice | sdk.Call

RUNS = 5
LONE_PAYMENTS = 30
CONTRACT = 100
"""The example contract's number, which follows a ledger's accounts."""
NETWORK = f"""--kinds reference,reference,postgres,evm --ledgers 4 --accounts {4 * CONTRACT}
    --validators 40 --relayers 1"""
CENT, REPORT = sdk.Transfer(0, 1), sdk.Call(10_000, b"\x02")
NETTING = Path(__file__).resolve().parents[1] / "crates/ledgers/reference/contracts/netting.wat"

FIRST_VERIFICATION = """
import pathlib, sys, time, tidewater as sdk
proof, genesis = (pathlib.Path(sys.argv[1], it).read_bytes() for it in ("100.proof", "genesis"))
began = time.process_time()
proven = sdk.decode(sdk.OutcomeProof, proof).verify(sdk.decode(sdk.Genesis, genesis))
assert proven.outcome == "delivered"
print(time.process_time() - began)
"""


class Commands:
    """The command line. Each run is a new process."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def run(self, words: str) -> Any:
        command = [str(self.program), *words.split(), "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.folder))

    def job(self, words: str) -> Job:
        return lambda: self.run(words)

    @contextmanager
    def serve(self, words: str) -> Iterator[tuple[int, Any]]:
        """Gives the process's id, and what it printed when it was ready."""
        command = [str(self.program), *words.split(), "--json", "--http", "127.0.0.1:0"]
        with subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE) as process:
            assert process.stdout
            try:
                ready = json.loads(process.stdout.readline())
                assert "http" in ready, ready
                yield process.pid, ready
            finally:
                process.terminate()

    def send(self, words: str) -> Callable[[], int]:
        """The job returns its message's sequence number."""
        return lambda: int(self.run(f"send {words} --wait")["message"].split("/")[2])

    def notice(self, size: int) -> Callable[[], int]:
        (self.folder / f"{size}.txt").write_bytes(b"x" * size)
        return self.send(f"notice --from london/3 --to frankfurt/0 --file {size}.txt")

    def account(self, number: int) -> sdk.Account:
        self.run(f"keys export london/{number} {number}.key")
        return sdk.Account(0, number, sdk.Key.load(self.folder / f"{number}.key"))


class Python:
    """The Python SDK."""

    def __init__(self, client: sdk.Client, account: sdk.Account) -> None:
        self.client, self.account = client, account

    def sign(self, payload: Payload, count: int, to: int) -> sdk.Transaction:
        order = sdk.Order(1, b"%d" % to, None, payload)
        return self.client.sign(self.account, Send((order,) * count))

    def send(self, payload: Payload, count: int = 1, to: int = 0) -> Callable[[], int]:
        """The job returns its first message's sequence number."""

        def job() -> int:
            if count == 1:
                message = self.client.send(self.account, 1, to, payload)
                assert not self.client.wait(message).refused
                return message.id.sequence
            verdict = self.client.submit(self.sign(payload, count, to))
            assert isinstance(verdict, Accepted), verdict
            first = verdict.spans[0].sequences.start
            assert not self.client.wait(f"0/1/{first + count - 1}").refused
            return first

        return job

    def outcomes(self, first: int, count: int) -> Job:
        def job() -> None:
            for _, outcome in zip(range(count), self.client.follow(0, 1, first), strict=False):
                assert not outcome.refused

        return job

    def verify(self, file: Path) -> Job:
        """Each run is a new process, so no key or signature is remembered."""
        genesis = file.with_name("genesis")
        genesis.write_bytes(sdk.encode(self.client.genesis))
        command = [sys.executable, "-m", "tidewater", "verify", str(file), f"--genesis={genesis}"]
        return lambda: subprocess.check_output(command)


class Http:
    """The gateway's routes."""

    def __init__(self, session: httpx.Client, signer: Python) -> None:
        self.session, self.signer = session, signer

    def get(self, path: str) -> Callable[[], Any]:
        return lambda: self.session.get(path).raise_for_status().json()

    def send(self, payload: Payload, count: int = 1, to: int = 0, runs: int = RUNS) -> Job:
        signed = iter([sdk.encode(self.signer.sign(payload, count, to)) for _ in range(runs + 1)])

        def job() -> None:
            answer = self.session.post("transactions", json={"transaction": next(signed).hex()})
            last = answer.raise_for_status().json()["spans"][0]["end"] - 1
            assert not self.get(f"messages/0/1/{last}/receipt?wait_ms=30000")()["refusals"]

        return job

    def outcomes(self, first: int, count: int) -> Job:
        def job() -> None:
            with self.session.stream("GET", f"lanes/0/1/receipts?from={first}") as stream:
                ends = (int(it[4:]) for it in stream.iter_lines() if it.startswith("id: "))
                assert any(end >= first + count for end in ends)

        return job

    def notices(self, account: int, count: int) -> Job:
        def job() -> None:
            path, after, found = f"ledgers/1/accounts/{account}/notices?limit=256", "", 0
            while (page := self.get(path + after)())["items"]:
                after, found = f"&after={page['next']}", found + len(page["items"])
            assert found == count

        return job


class Rust:
    """The Rust SDK, in one process of `sdk_calls`."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def job(self, feature: str, number: int) -> Job:
        def job() -> None:
            print(feature, number, file=self.process.stdin, flush=True)
            assert self.process.stdout and self.process.stdout.readline() == "\n"

        return job


class Sql:
    """An application's login on the example ledger."""

    def __init__(self, database: psycopg.Connection[Any]) -> None:
        self.database = database
        database.execute("listen tidewater")

    def query(self, text: bytes, rows: int = 1) -> Job:
        def job() -> None:
            assert len(self.database.execute(text).fetchall()) == rows

        return job

    def send(self, text: bytes, *values: object) -> Job:
        """`text` takes a new key and `values`, and returns the id of its last send."""

        def job() -> None:
            [last] = self.database.execute(text, [uuid4().hex, *values]).fetchall()
            ended = "select status from tidewater.outcomes where send = %s"
            while not (status := self.database.execute(ended, last).fetchall()):
                assert list(self.database.notifies(timeout=30, stop_after=1))
            assert status == [("delivered",)], status

        return job


def row(feature: str, *jobs: Job | None) -> None:
    """Times the jobs, which are in the order of the columns, and prints their line."""

    def once(job: Job) -> float:
        began = time.perf_counter()
        job()
        return 1000 * (time.perf_counter() - began)

    def cell(job: Job) -> str:
        times = [once(job) for _ in range(RUNS + 1)][1:]
        decimals = int(median(times) < 10)
        return f"{median(times):.{decimals}f} ({max(times):.{decimals}f})"

    cells = [cell(job) if job else "-" for job in jobs] + ["-"] * (5 - len(jobs))
    print("|", " | ".join([feature, *cells]), "|", flush=True)


def time_sends(cli: Commands, http: Http, python: Python, rust: Rust, sql: Sql) -> None:
    row(
        "One payment",
        cli.send("transfer --from london/3 --to frankfurt/0 --amount 0.01"),
        http.send(CENT),
        python.send(CENT),
        rust.job("pay", 1),
        sql.send(b"select ledger.pay(%s, '0', 'frankfurt', '0', 'EUR', 0.01, '')"),
    )
    many = b"""select max(id) from ledger.pay_many(array(
        select tidewater.request(%s::text || n, '0', 'frankfurt', '0', 'EUR', 0.01)
        from generate_series(1, 1000) n)) having count(id) = 1000"""
    sdks = http.send(CENT, 1000), python.send(CENT, 1000), rust.job("pay", 1000)
    row("1,000 payments at once", None, *sdks, sql.send(many))
    for size in (100, 1_000_000):
        row(
            f"A notice of {size:,} bytes",
            cli.notice(size),
            http.send(sdk.Notice(b"x" * size)),
            python.send(sdk.Notice(b"x" * size)),
            rust.job("notice", size),
            sql.send(b"select ledger.notify(%s, '0', 'frankfurt', '0', %s)", "x" * size),
        )
    row(
        "A call of a contract",
        cli.send(f"call --from london/3 --to frankfurt/{CONTRACT} --hex 02 --fuel 10000"),
        http.send(REPORT, to=CONTRACT),
        python.send(REPORT, to=CONTRACT),
        rust.job("call", CONTRACT),
    )
    row("Deploying a contract", cli.job(f"deploy {NETTING} --from london/3"))
    for name, payer, payee in (("to", "london/3", "tokyo/0"), ("from", "tokyo/0", "london/3")):
        transfer = cli.send(f"transfer --from {payer} --to {payee} --amount 1")
        row(f"A payment {name} an EVM chain", transfer)


def time_reads(cli: Commands, http: Http, python: Python, rust: Rust, sql: Sql) -> None:
    def about(size: int) -> None:
        sequence = cli.notice(size)()
        message, file = f"0/1/{sequence}", cli.folder / f"{size}.proof"
        row(
            f"The status of a message of {size:,} bytes",
            cli.job(f"status {message}"),
            http.get(f"messages/{message}"),
            lambda: python.client.reported_status(message),
        )
        row(
            "Fetching its proof",
            cli.job(f"proof {message} --out {file.name}"),
            http.get(f"messages/{message}/proof"),
            lambda: python.client.proof(message),
            rust.job("proof", sequence),
        )
        verify = cli.job(f"verify {file.name}")
        row("Verifying that", verify, None, python.verify(file), rust.job("verify", sequence))

    row(
        "A balance",
        cli.job("balance london/0"),
        http.get("ledgers/0/accounts/0"),
        lambda: python.client.reported_balances(0, 0),
        rust.job("balance", 0),
        sql.query(b"select * from ledger.balances where account = '0' and asset = 'EUR'"),
    )
    first = python.send(sdk.Notice(b"x" * 100), 1000, to=9)()
    row("Listing 1,000 notices", cli.job("notices frankfurt/9"), http.notices(9, 1000))
    outcomes = http.outcomes(first, 1000), python.outcomes(first, 1000), None
    ended = sql.query(b"select * from tidewater.outcomes where step > 0 limit 1000", 1000)
    row("Listing 1,000 outcomes", None, *outcomes, ended)
    about(100)
    about(1_000_000)


def time_operations(cli: Commands, http: Http) -> None:
    row("Health", cli.job("health"), http.get("health"))
    row("Limits", cli.job("limits"), http.get("limits"))
    row("Evidence", cli.job("evidence list"), http.get("evidence"))
    row("Lanes", cli.job("lanes"))
    row("Positions", cli.job("positions"))
    row("The committee", cli.job("committee show"))
    row("A backup of both reference ledgers", lambda: cli.run(f"backup {uuid4().hex}"))


def lone_payment_ms(gateway_pid: int, http: Http) -> float:
    """The gateway's processor time for a payment and its receipt, when they come one at a time."""
    clock = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(gateway_pid, ctypes.byref(clock)) == 0
    pay = http.send(CENT, runs=LONE_PAYMENTS)
    pay()
    began = time.clock_gettime(clock.value)
    for _ in range(LONE_PAYMENTS):
        pay()
    return 1000 * (time.clock_gettime(clock.value) - began) / LONE_PAYMENTS


def main(programs: Path) -> None:
    os.environ.setdefault("TIDEWATER_LOG", "error")
    with ExitStack() as stack:
        keep = stack.enter_context
        folder = Path(keep(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)  # The database's server may run as another user.
        cli = Commands(programs / "tidewater", folder)
        _, network = keep(cli.serve(f"up {NETWORK}"))
        gateway_pid, gateway = keep(cli.serve("explorer --http-open"))
        client = keep(sdk.Client(gateway["http"], sdk.reported_genesis(gateway["http"])))
        session = keep(httpx.Client(base_url=f"{gateway['http']}/v1", timeout=60, trust_env=False))
        http, python = Http(session, Python(client, cli.account(1))), Python(client, cli.account(2))
        cli.account(0)
        command = [str(programs / "examples/sdk_calls"), ".tidewater/network.toml", "0.key"]
        pipe = subprocess.PIPE
        rust = Rust(keep(subprocess.Popen(command, cwd=folder, stdin=pipe, stdout=pipe, text=True)))
        url = network["ledgers"]["databases"]["new-york"]["application"]
        sql = Sql(keep(psycopg.connect(url, autocommit=True)))

        lone_ms = lone_payment_ms(gateway_pid, http)
        print("| ms | command line | HTTP | Python | Rust | SQL |\n|" + " --- |" * 6)
        time_sends(cli, http, python, rust, sql)
        time_reads(cli, http, python, rust, sql)
        time_operations(cli, http)
        first_s = subprocess.check_output([sys.executable, "-c", FIRST_VERIFICATION, folder])
        print("\n| processor time | ms |\n| --- | --- |")
        print(f"| The gateway's, for a lone payment with its receipt | {lone_ms:.1f} |")
        print(f"| Python's, for its first proof, after its imports | {1000 * float(first_s):.0f} |")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve())
