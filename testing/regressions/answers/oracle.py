"""Every question that a client can ask, and what the true answers are.

An answer is reduced to facts, such as ("0/1/3", "stage") = "refunded", where None means "cannot tell". Routes and commands share the
facts. The truth of a fact is the list of values that it may still take, in order: once anybody was told one, the earlier ones are untrue.
"""

import itertools
import json
import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "plain"))
from lib import Order, Send, Transfer, failed, until, verdict
from tidewater.encoding import decode, encode
from tidewater.header import SignedHeader

NAMES = ["london", "frankfurt", "madrid"]
OPENING = Decimal(10_000_000_000)
GBP = 2  # The faucet pays EUR, so its payments change no amount that is checked.
NEVER = 999_999_999  # No message, account or nonce gets this number.

# The commands that tell nothing of a payment, a lane or a ledger's state.
NOT_READING = """up, explorer, send transfer, send notice, send call, deploy, undeploy, init, backup, restore, vouch, upgrade, replica, agent, validator, relayer, archive, database,
bench, load, audit, completions, limits set, limits budget, limits queue, limits window, limits share, limits pause, limits resume, limits open, limits pay-out, limits dismiss,
limits close, limits approve, keys new, keys show, keys open, keys export, keys host, nodes stop, nodes start,
committee candidate, committee propose, committee approve, ledger candidate, ledger succeed, ledger check, ledger post, evidence make, evidence halt, evidence verify, recovery propose,
keys list, keys propose, keys review, keys sign, keys accept, keys submit,
recovery show, recovery order, recovery adopt, recovery trust, postgres install, postgres agent, postgres prune,
postgres replay, postgres open-gate, postgres journal, agent replay, agent open-gate, agent journal,
evm deploy, evm show, evm actions, evm approve, evm upgrade, evm key, evm sealer, evm courier, evm chain,
connector check"""
# The commands and routes that read only an archive. The scripts in ../archive check them.
OF_ARCHIVES = {"statement", "get /v1/ledgers/{ledger}/statement", "get /v1/ledgers/{ledger}/statement.csv"}

DENIAL = re.compile(r"there is no |is not final yet|has not been applied|has recorded no|no evidence")
TOO_OLD = re.compile(r"too old to know|pruned", re.I)


class Oracle:
    def __init__(self, net):
        self.net, self.truth, self.lock = net, {}, threading.Lock()
        self.payments, self.asked, self.files = [], set(), itertools.count()
        self.ledgers, self.may_be_pruned, self.nonces = 2, False, {}
        self.truth |= {"ledgers": [2], "epoch": [0], "evidence": [[]], "forged": [0]}
        self.add_lanes((0, 1), (1, 0))
        self.cursor = until(lambda: net.get("/v1/ledgers/1/accounts/2/notices")[1].get("next"), 60) or failed("no cursor")
        self.truth["notices"] = [[]]

    def add_lanes(self, *lanes):
        for lane in lanes:
            self.truth |= {(lane, "paused"): [False], (lane, "frozen"): [False], (lane, "position"): [Decimal(0)]}
            self.truth |= {(lane, count): range(NEVER) for count in ("sent", "applied", "acknowledged")}

    def add(self, fact, amount, start=OPENING):
        self.truth[fact] = [self.truth.get(fact, [start])[0] + amount]

    def pay(self, fate, source=0, destination=1):
        """Makes a payment, and waits for its `fate`: applied, refunded, notice or waiting."""
        amount, lane, nonce = len(self.payments) + 1, (source, destination), self.nonces.get(source, 0)
        to = "nobody" if fate == "refunded" else "2"
        what = ["notice", "--text", amount] if fate == "notice" else ["transfer", "--asset", "GBP", "--amount", amount]
        wait = ["--wait"] * (fate != "waiting")
        sent = self.net.json("send", *what, "--from", f"{source}/1", "--to", f"{destination}/{to}", "--nonce", nonce, *wait, check=False)
        name = sent.get("message") or failed(f"no payment: {sent}")
        self.nonces[source], sequence = nonce + 1, int(name.split("/")[2])
        if fate == "refunded":
            until(lambda: self.net.get(f"/v1/messages/{name}")[1].get("stage") == "refunded", 60) or failed("no refund")
        if fate == "notice":
            self.truth["notices"] = [self.truth["notices"][0] + [name]]
        self.add((source, 1, "balance"), -amount * (fate in ("applied", "waiting")))
        self.add((destination, 2, "balance"), amount * (fate == "applied"))
        self.add((lane, "position"), amount * (fate == "applied"))
        self.add((lane[::-1], "position"), -amount * (fate in ("applied", "waiting")))
        for count in ["sent"] + ["applied"] * (fate != "waiting"):
            self.truth[lane, count] = range(sequence + 1, NEVER)
        stage, refused, proven = {
            "refunded": (["refunded"], True, "failed and refunded"),
            "waiting": (["final", "certified"], "no", "sent, outcome not shown"),
        }.get(fate, (["applied"], False, "delivered"))
        facts = {"stage": stage, "refused": [refused], "proven": [proven], "amount": [None if fate == "notice" else f"{amount}.00"]}
        facts |= {"acknowledged": [False] if fate == "waiting" else [False, True], "transaction": [sent["transaction"]]}
        facts |= {"height": [sent["height"]], "exists": [True], "waits": ["paused" if fate == "waiting" else "nothing"]}
        self.truth |= {(name, fact): values for fact, values in facts.items()}
        self.payments.append(dict(sent, fate=fate, lane=lane, sequence=sequence))

    def is_in_flight(self, lane):
        return any(it["fate"] == "waiting" and set(it["lane"]) == set(lane) for it in self.payments)

    # Each of the following gives the answer, or "no" for a denial, or None for "cannot tell".

    def route(self, template, *parts, query="", post=None, raw=False):
        self.asked.add(("post " if post else "get ") + template)
        connection = HTTPConnection(self.net.url.removeprefix("http://"), timeout=120)
        path = re.sub(r"{\w+}", "{}", template).format(*parts) + query
        connection.request("POST" if post else "GET", path, post and json.dumps(post), {"Content-Type": "application/json"})
        answer = connection.getresponse()
        if answer.status == 200 and answer.headers["Content-Type"].startswith("text/event-stream"):
            # A stream that keeps silent says nothing.
            line = next((it for it in answer if it.startswith((b"data:", b":"))), b":")
            body = json.loads(line[5:]) if line.startswith(b"data:") else {"status": 503}
            status = body.get("status", 200)
        else:
            status, body = answer.status, answer.read()
            body = body if raw and status == 200 else json.loads(body)
        if template == "/v1/batches" and status == 200:
            body = body["results"][0]["receipt"] or body["results"][0]["problem"]
            status = body.get("status", 200)
        connection.close()
        self.last.said = f"{path}: {status} {body}"
        if status == 503 or status == 410 and self.may_be_pruned:
            return None
        return body if status == 200 else "no" if status == 404 else verdict(False, self.last.said)

    def command(self, name, *args):
        self.asked.add(name)
        done = self.net.run(*name.split(), *args, "--json", check=False)
        self.last.said = f"`{name} {' '.join(map(str, args))}` exits with {done.returncode}: {done.stdout}"
        answer = json.loads(done.stdout or failed(f"{name}: {done.stderr}"))
        if "error" not in answer:
            return dict(answer, code=done.returncode)
        if TOO_OLD.search(answer["error"]) and not self.may_be_pruned:
            verdict(False, self.last.said)
        return "no" if DENIAL.search(answer["error"]) else None

    last = threading.local()

    def verified(self, proof):
        file = f"{next(self.files)}.proof"
        (self.net.root / file).write_bytes(proof)
        return self.net.json("verify", file, check=False).get("outcome", "invalid")

    def about_payment(self, payment):
        name, transaction, (source, destination), sequence = (payment[it] for it in ("message", "transaction", "lane", "sequence"))
        message, parts, id = "/v1/messages/{source}/{destination}/{sequence}", name.split("/"), transaction.split("/")
        is_waiting = payment["fate"] == "waiting"
        about = lambda **facts: {(name, fact): value for fact, value in facts.items()}

        def status(it):
            stage = None if it["stage"] == "unknown" or it["stage"] == "pruned" and self.may_be_pruned else it["stage"]
            facts = about(stage=stage, acknowledged=it["acknowledged"], transaction=it["transaction"])
            facts |= about(height=next((s["height"] for s in it["timeline"] if (s["stage"], s["clock"]) == ("final", "block")), None))
            # A cause of waiting that names a silent ledger only says that the gateway cannot tell.
            cause = it["waiting"]["cause"] if it["waiting"] else "nothing"
            facts |= about(waits=stage and (None if is_waiting and cause in ("source", "destination") else cause))
            facts |= about(refused=not it["source_outcome"]["delivered"]) if it["source_outcome"] else {}
            return facts | (about(amount=it["body"] and it["body"]["amount"]) if payment["fate"] != "notice" else {})

        def receipt(it):
            it["start"] <= sequence < it["end"] or verdict(False, f"the receipt of {name} is {it}")
            return about(refused=any(refusal["sequence"] == sequence for refusal in it["refusals"]))

        def proven(outcome):
            # A proof shows as much as could be read, and never another outcome.
            weaker = {"sent, outcome not shown", "applied, and delivered on its source's word"}
            if payment["fate"] == "refunded":
                weaker = {"sent, outcome not shown", "failed, refund not shown", "applied, and refused on its source's word"}
            return about(proven=None if outcome in weaker and not is_waiting else outcome)

        def saved():
            file = f"{next(self.files)}.proof"
            written = self.command("proof", name, "-o", file)
            return self.command("verify", file) or {"outcome": "invalid"} if isinstance(written, dict) else written

        final = lambda it: about(transaction=it["id"], height=it["height"], exists=it["outcome"] == "accepted")
        progress = lambda it: final(it["receipt"]) if it["stage"] == "final" else about(exists=None if it["stage"] == "unknown" else it["stage"])

        def listed(it):
            known = [item["outcome"] for item in it["items"] if item["outcome"] != "unknown"]
            outcome = about(refused={"applied": False, "refused": True, "pending": "no"}[known[0]]) if known else {}
            return outcome | about(exists=[item["message"] for item in it["items"]] == [name])

        page = "?limit=1" + f"&after={sequence - 1}" * (sequence > 0)
        denied, unapplied = about(exists=False), about(refused="no")
        yield lambda: self.route(message, *parts), status, denied
        yield lambda: self.command("status", name), status, denied
        yield lambda: self.route(message + "/receipt", *parts), receipt, unapplied
        yield lambda: self.route(message + "/proof", *parts), lambda it: proven(self.verified(bytes.fromhex(it["proof"]))), denied
        yield lambda: self.route(message + "/proof.bin", *parts, raw=True), lambda it: proven(self.verified(it)), denied
        yield saved, lambda it: proven(it["outcome"]), denied
        yield lambda: self.route("/v1/lanes/{source}/{destination}/messages", source, destination, query=page), listed, denied
        if not is_waiting:
            yield lambda: self.route("/v1/lanes/{source}/{destination}/receipts", source, destination, query=f"?from={sequence}"), receipt, denied
        yield lambda: self.route("/v1/transactions/{ledger}/{hash}", *id), final, denied
        yield lambda: self.route("/v1/transactions/{ledger}/{hash}/status", *id), progress, denied
        yield lambda: self.command("status", transaction), progress, denied
        yield lambda: self.route("/v1/ledgers/{ledger}/accounts/{account}/transactions/{nonce}", source, 1, payment["nonce"]), final, denied

    def about_nothing(self):
        """What never happened is denied."""
        self.truth["invented"] = [False]
        account = "/v1/ledgers/{ledger}/accounts/{account}"
        shown = lambda it: {"invented": None if it.get("stage") == "unknown" else True}
        for ask in (
            lambda: self.route("/v1/messages/{source}/{destination}/{sequence}", 0, 1, NEVER),
            lambda: self.route("/v1/messages/{source}/{destination}/{sequence}/receipt", 0, 1, NEVER),
            lambda: self.route(account, 1, NEVER),
            lambda: self.route(account + "/transactions/{nonce}", 0, 1, NEVER),
            lambda: self.command("status", f"0/1/{NEVER}"),
            lambda: self.command("balance", f"1/{NEVER}"),
            lambda: self.command("evidence export", "0" * 64, "-o", "evidence"),
        ):
            yield ask, shown, {"invented": False}

    def about_state(self):
        account, denied = "/v1/ledgers/{ledger}/accounts/{account}", {"denied": True}
        self.truth |= {"denied": [False], "stored": ["nothing"], "claims": [[]], "skipped": [[]], "well": [True]}
        for fact in [it for it in self.truth if it[-1] == "balance"]:
            balance = lambda it, fact=fact: {fact: Decimal(it["balances"].get("GBP", 0))}
            yield lambda fact=fact: self.route(account, *fact[:2]), balance, denied
            yield lambda fact=fact: self.command("balance", "{}/{}".format(*fact)), balance, denied

        def counts(it):
            facts = {"ledgers": None if it.get("unknown_ledgers") else len(it["ledgers"])}
            for lane in it["lanes"]:
                ends = lane["source"], lane["destination"]
                facts |= {(ends, count): lane[count] for count in ("sent", "applied", "acknowledged", "frozen")}
                facts[ends, "paused"] = None if lane["frozen"] is None else bool(lane["paused"])
            return facts

        def health(it):
            is_paused = any(values == [True] for fact, values in self.truth.items() if fact[-1] == "paused")
            return counts(it) | {"well": not (is_paused and it.get("code") == 0)}

        def fresh_health():
            # The gateway keeps a reading for a moment, and says when it was made.
            began_ms = time.time() * 1000
            while isinstance(it := self.route("/v1/health"), dict) and it["time_ms"] < began_ms + 1000:
                time.sleep(0.3)
            return it

        def limits(it):
            facts = {}
            for lane in it["lanes"]:
                ends = lane["source"], lane["destination"]
                facts |= {(ends, "paused"): bool(lane["paused"]), (ends, "position"): Decimal(lane["assets"][GBP]["position"])}
            left_out = {fact: None if it["silent"] else "left out" for fact in self.settled("position")}
            return left_out | facts

        def positions(it):
            facts = {fact: None if it["silent"] else "left out" for fact in self.settled("position") if not self.is_in_flight(fact[0])}
            for row in (row for row in it["positions"] if row["asset"] == "GBP"):
                lane = NAMES.index(row["debtor"]), NAMES.index(row["creditor"])
                if not self.is_in_flight(lane):
                    facts |= {(lane, "position"): Decimal(row["owed"]), (lane[::-1], "position"): -Decimal(row["owed"])}
            return facts

        def notices():
            items, cursor = [], self.cursor
            while isinstance(page := self.route(account + "/notices", 1, 2, query=f"?after={cursor}"), dict) and page["items"]:
                items, cursor = items + page["items"], page["next"]
            return {"notices": items} if isinstance(page, dict) else page

        def retained(it):
            # Without a cursor, a list begins with the oldest notice that is kept.
            told, true = [notice["message"] for notice in it["notices"]], self.truth["notices"][0]
            return {"notices": None if self.may_be_pruned and told != true and told == true[len(true) - len(told) :] else told}

        evidence = lambda key: lambda it: {"evidence": it[key] or (None if it["silent"] else [])}
        yield fresh_health, health, denied
        yield lambda: self.command("health"), health, denied
        yield lambda: self.command("lanes"), counts, denied
        yield lambda: self.route("/v1/limits"), limits, denied
        yield lambda: self.command("limits show"), limits, denied
        yield lambda: self.command("positions"), positions, denied
        yield lambda: self.command("limits claims", "1/0"), lambda it: {"claims": it["claims"]}, denied
        yield lambda: self.command("health", "--lane", "0/1"), lambda it: {((0, 1), "sent"): it["sent"], "skipped": it["skipped"]}, denied
        yield notices, lambda it: {"notices": [notice["message"] for notice in it["notices"]]}, denied
        yield lambda: self.command("notices", "1/2"), retained, denied
        yield lambda: self.route(account + "/storage", 1, 40, query="?key=00"), lambda it: {"stored": it["value"] or "nothing"}, denied
        yield lambda: self.route("/v1/evidence"), evidence("items"), denied
        yield lambda: self.command("evidence list"), evidence("evidence"), denied
        yield lambda: self.command("committee show"), lambda it: {"epoch": it["epoch"]}, denied
        yield lambda: self.command("recovery examine", "1"), lambda it: {"forged": it["code"]}, denied
        yield lambda: self.route("/v1/network"), lambda it: {"names": [ledger["name"] for ledger in it["ledgers"]][:2]}, denied
        yield lambda: self.route("/v1/history"), lambda it: {"well": all(a["time_ms"] <= b["time_ms"] for a, b in itertools.pairwise(it))}, denied
        self.truth["names"] = [NAMES[:2]]
        for ledger in (0, 1):
            height = lambda it, ledger=ledger: {(ledger, "height"): decode(SignedHeader, bytes.fromhex(it["header"])).header.height}
            self.truth.setdefault((ledger, "height"), range(NEVER))
            yield lambda ledger=ledger: self.route("/v1/ledgers/{ledger}/header", ledger), height, denied

    def settled(self, kind):
        """The facts of one kind that an answer must hold, since their lanes are known to exist."""
        return [fact for fact in self.truth if fact[-1] == kind and max(fact[0]) < self.ledgers]

    def about_writes(self):
        """The routes that pay. They use other accounts and another asset than the payments that are asked about."""
        self.truth |= {"accepted": [True], "funds": ["10000.00"]}
        accepted = lambda it: {"accepted": it["outcome"] == "accepted"}
        transfer = {"source": 0, "from": 21, "destination": 1, "to": 21, "amount": "1"}

        def funds(it):
            opened = self.route("/v1/ledgers/{ledger}/accounts/{account}", 1, it["account"])
            return {"funds": opened["balances"].get("EUR", "none") if isinstance(opened, dict) else opened}

        def repeated(it):
            self.truth.setdefault("repeated", [it["height"]])
            return accepted(it) | {"well": self.truth["repeated"] == [it["height"]]}

        signed = self.net.account(0, 22).sign(self.net.genesis.network, 0, Send((Order(1, b"22", None, Transfer(0, 1)),)))
        denied = {"denied": True}
        yield lambda: self.route("/v1/faucet/transfers", post=transfer), accepted, denied
        yield lambda: self.route("/v1/faucet/accounts", post={"ledger": 1, "key": self.net.account(0, 23).key.public.hex()}), funds, denied
        yield lambda: self.route("/v1/transactions", post={"transaction": encode(signed).hex()}), repeated, denied
        yield lambda: self.route("/v1/batches", post={"transactions": [encode(signed).hex()]}), repeated, denied

    def check(self, question):
        """Asks once. Returns what was said if it left something untold."""
        ask, facts_of, denial = question
        with self.lock:
            before = dict(self.truth)
        answer = ask()
        said = re.sub(r"[0-9a-f]{80,}", "..", self.last.said)[:1500]
        facts = {None: None} if answer is None else denial if answer == "no" else facts_of(answer)
        with self.lock:
            for fact, value in facts.items():
                if value is not None and value not in before[fact]:
                    verdict(False, f"{fact} is told as {value!r} and may only be {before[fact]}, by {said}")
                if value is not None and value in self.truth[fact]:
                    self.truth[fact] = self.truth[fact][self.truth[fact].index(value) :]
        untold = [fact for fact, value in facts.items() if value is None or fact[-1] == "acknowledged" and value is False and True in before[fact]]
        return f"{untold} by {said}" if untold else None

    def ask(self, when, must_tell=False):
        """Asks everything. With `must_tell`, a question that gets "cannot tell" is repeated, and must get its answer within a minute."""
        began, payments = time.time(), itertools.chain(*map(self.about_payment, self.payments))
        questions = [*self.about_writes(), *payments, *self.about_nothing(), *self.about_state()]

        def settle(question):
            end = time.time() + 60
            while (untold := self.check(question)) and must_tell:
                time.time() < end or verdict(False, f"{when}, nothing is told of {untold}")
                time.sleep(0.5)
            return untold

        with ThreadPoolExecutor(8 if must_tell else len(questions)) as pool:
            untold = [it for it in pool.map(settle, questions) if it]
        print(f"{when}: {len(questions)} questions in {time.time() - began:.0f} s, {len(untold)} not told in full", flush=True)

    def commands(self, *words):
        listed = re.search(r"(?s)Commands:\n(.*?)\n\n", self.net.run(*words, "--help").stdout)
        names = [it for it in re.findall(r"(?m)^  (\S+)", listed[1]) if it != "help"] if listed else []
        return [it for name in names for it in self.commands(*words, name)] or [" ".join(words)]

    def unasked(self):
        paths = self.net.get("/openapi.json")[1]["paths"]
        offered = {f"{method} {path}" for path, methods in paths.items() for method in methods} | set(self.commands())
        return offered - self.asked - OF_ARCHIVES - set(re.split(r",\s", NOT_READING))
