"""Sends marked messages through the HTTP API, SQL and applications.py, and writes down every answer with its times. Judges nothing."""

import argparse, asyncio, itertools, json, os, random, resource, secrets, time
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import aiohttp, asyncpg, orjson, uvloop
from nacl.signing import SigningKey

import applications, record_statements, wire

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("--gateway", action="append", required=True, help="URL; repeat it for more")
p.add_argument("--key", required=True, help="the key file of all the senders")
p.add_argument("--ledgers", required=True, help="a JSON file, read again during the run: {LEDGER: {senders, sinks, url, application, joined, keys, archive}}. Only we use those accounts")
p.add_argument("--until", required=True, help="send until this file exists, but not while FILE.hold does")
p.add_argument("--rate", type=float, default=40, help="transactions a second, of two messages on average")
p.add_argument("--revisits", type=float, default=60, help="questions a second about earlier payments, of all ages")
p.add_argument("--retention", type=float, default=600)
p.add_argument("--drain", type=float, default=120, help="how long to wait for what is outstanding at the end")
p.add_argument("--seed", type=int, default=1)
p.add_argument("out")
A = p.parse_args()
RECORD, rng, now, RUN = open(A.out, "xb"), random.Random(A.seed), time.time, secrets.token_hex(3)
KEY = SigningKey(bytes.fromhex(open(A.key).read().split()[1]))
NOBODY, L, tasks, watchers, readers, latest, latest_tx, marks = str(1 << 40), {}, set(), set(), [], {}, {}, itertools.count()
old_messages, old_txs, old_cursors, nonces, pools, numbered, apps = [], [], [], {}, {}, set(), {}
SQL_FAILURES = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, TimeoutError)


def log(**event): RECORD.write(orjson.dumps(event, default=str) + b"\n")
def any_gateway(): return random.choice(A.gateway)
def is_reference(ledger): return not (L[ledger].get("url") or L[ledger].get("application"))


def spawn(coroutine, into=tasks):
    into.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(lambda _: (into.discard(task), task.cancelled() or task.exception() and log(e="crash", t=now(), why=repr(task.exception()))))


async def once(what, about, via, path, post=None, patience=40):
    t0, headers = now(), {}
    try:
        async with http.request("POST" if post else "GET", via + path, json=post, timeout=aiohttp.ClientTimeout(total=patience)) as r:
            status, answer, headers = r.status, orjson.loads(await r.read()), r.headers
    except (aiohttp.ClientError, TimeoutError, ValueError) as error:
        status, answer = 0, {"detail": repr(error)[:80]}
    is_plain = status >= 400 and (headers.get("Content-Type") != "application/problem+json" or status == 503 and "Retry-After" not in headers)
    log(e=what, about=about, via=A.gateway.index(via), t0=t0, t=now(), status=status, answer=answer, **({"plain": True} if is_plain else {}))
    return status, answer


async def ask(what, about, path, post=None, patience=40, passing=("/problems/not-yet",)):
    """Asks one gateway after another until the answer is not a passing one."""
    for turn in itertools.count(first := random.randrange(64)):
        status, answer = await once(what, about, A.gateway[turn % len(A.gateway)], path, post, patience)
        if status not in (0, 503) and answer.get("type") not in passing:
            return answer if status == 200 else None
        await asyncio.sleep(min(3, 0.3 + (turn - first) * 0.1))


def about_message(name):
    path = "/v1/messages/%d/%d/%d" % name
    return [("message", name, path + "/receipt"), ("status", name, path), ("status", name, path), ("message", name, path + "/receipt?any_bytes=true"),
            ("proof", name, path + "/proof"), ("page", name, "/v1/lanes/%d/%d/messages?limit=2" % name[:2] + (f"&after={name[2] - 1}" if name[2] else ""))]


def about_tx(id, sender, nonce, tx):
    path = f"/v1/transactions/{sender[0]}/{id}"
    return [("by id", id, path), ("tx status", id, path + "/status"), ("by nonce", id, f"/v1/ledgers/{sender[0]}/accounts/{sender[1]}/transactions/{nonce}"),
            ("tx", id, "/v1/transactions", {"transaction": tx.hex()})]


async def question(q, via=None, patience=40): return await once(q[0], q[1], via or any_gateway(), *q[2:], patience=patience)


async def watch_stages(name):
    """Asks for a status until there is nothing more to come, to see the stages go forward."""
    for turn in range(60):
        status, s = await question(about_message(name)[1], patience=10)
        if status == 410 or status == 200 and (s["stage"] == "pruned" or s["acknowledged"] and (s["source_outcome"] or s["stage"] == "refunded")): return
        await asyncio.sleep(min(3, 0.03 * 1.6 ** turn))


async def follow_message(name, o=None):
    path = "/v1/messages/%d/%d/%d" % name
    old_messages.append((now(), name))
    if random.random() < 0.06: spawn(watch_stages(name), watchers)
    if first := await ask("message", name, path + "/receipt?wait_ms=20000", passing=("/problems/not-yet", "/problems/not-found")):
        latest[name[1]], record_statements.newest_ms[name[1]] = name, max(first["time_ms"], record_statements.newest_ms[name[1]])
        if random.random() < 0.1: await question(random.choice(about_message(name)))  # at once, while a replica may still be behind
        if random.random() < 0.05: spawn(question(about_message(name)[4]), watchers)
        if o and o["amount"] and random.random() < 0.1: spawn(record_statements.search(name, o["mark"]))
        e = wire.receipt(first["receipt"])[1]
        if reply := e.replies.get(name[2]): await follow_message(reply)
        if (back := e.refusals.get(name[2], (0, None))[1]) is not None:
            await follow_message((name[1], name[0], back))
            await question(about_message(name)[1]), await question(about_message(name)[4])


async def send(sender, nonce, orders, kind, deadline):
    tx = wire.transaction(G.network, KEY, sender[0], int(sender[1]), nonce, wire.send_action(orders), deadline)
    if kind == "forged": tx = tx[:-64] + KEY.sign(b"something else").signature
    log(e="send", t=now(), id=(id := wire.H(tx).hex()), ledger=sender[0], account=sender[1], nonce=nonce, kind=kind, deadline=deadline, orders=orders)
    questions = about_tx(id, sender, nonce, tx)
    def post(): return ask(*questions[3], passing=() if kind == "forged" else ("/problems/invalid", "/problems/not-found"))
    if kind == "resent": spawn(post()), spawn(post())
    if random.random() < 0.1: spawn(question(random.choice(questions[:3])), watchers)
    answer = await post()
    old_txs.append((now(), questions))
    if answer:
        latest_tx[sender[0]] = questions
        for dest, span in wire.receipt(answer["receipt"])[1].spans.items():
            for sequence, o in zip(range(*span), itertools.chain((o for o in orders if o["dest"] == dest), itertools.repeat(None))): spawn(follow_message((sender[0], dest, sequence), o))
        if random.random() < 0.1: await question(random.choice(questions))


async def sql(ledger, job):
    """Repeats a job, on a new connection if need be, until the database has answered it."""
    while True:
        try:
            async with pools[ledger].acquire(timeout=20) as connection: return await asyncio.wait_for(job(connection), 20)
        except SQL_FAILURES as error:
            if getattr(error, "sqlstate", "")[:2] in ("22", "23", "42", "P0"): raise
            log(e="sql failed", about=ledger, t=now(), why=repr(error)[:80])
            await asyncio.sleep(1)


async def pay(sender, orders, kind):
    id, ledger = "pay-" + orders[0]["mark"], sender[0]
    log(e="pay", t=now(), id=id, ledger=ledger, account=sender[1], kind=kind, orders=orders)
    async def job(c, extra=""):
        await (transaction := c.transaction()).start()
        try:
            ids = [await c.fetchval("select ledger.pay($1, $2, $3, $4, $5, $6, $7, $8)", o["mark"], sender[1], G.ledgers[o["dest"]].name, o["to"].replace("0x", "\\x"),
                                    o["amount"] and G.assets[o["asset"]].name, o["amount"] and Decimal(o["amount"]).scaleb(-G.assets[o["asset"]].decimals), o["mark"] + extra,
                                    o["expires"] and datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=o["expires"])) for o in orders]
        except asyncpg.PostgresError:
            await transaction.rollback()
            raise
        await (transaction.rollback() if kind == "forged" else transaction.commit())
        return ids
    async def attempt(extra=""):
        t0 = now()
        try: return log(e="paid", about=id, t0=t0, ids=await sql(ledger, lambda c: job(c, extra)), extra=extra, t=now()) or True
        except asyncpg.PostgresError as error: log(e="paid", about=id, t0=t0, t=now(), ids=None, extra=extra, error=error.sqlstate, why=str(error)[:100])
    is_paid = any(await asyncio.gather(*(attempt() for _ in range(3 if kind == "resent" else 1))))
    if kind == "twin" and is_paid: await attempt("other")  # after a refusal the key is still free


async def place(sender, o, is_overdraft):
    """Sends one order from a chain or a connector's store, and follows it once it has a number."""
    if not (app := apps[sender[0]]).has_expiry: o["expires"] = None
    log(e="order", t=now(), id=o["mark"], ledger=sender[0], account=sender[1], kind="overdraft" if is_overdraft else "plain", order=o)
    began, ticket, sequence = now(), await app.run(app.submit, sender[1], o, G), None
    while ticket and (sequence := await app.run(app.sequence, ticket)) is applications.WAITING: await asyncio.sleep(0.3 + (now() - began) / 2)
    log(e="ordered", about=o["mark"], t=now(), sequence=sequence)
    if sequence is not None: await follow_message((sender[0], o["dest"], sequence), o)


async def listen(ledger, finished):
    """Reads a database as postgres.md tells a listener to, and follows each of our sends once it has a number."""
    last, mine, low = {"outcomes": 0, "received": 0}, L[ledger]["senders"] + L[ledger]["sinks"], 0
    queries = {"outcomes": "select o.*, s.key, s.sequence from tidewater.outcomes o join tidewater.sends s on s.id = o.send where step > $1 and s.sender = any($2)",
               "received": "select * from tidewater.received where step > $1 and recipient = any($2)"}
    while True:
        is_last = finished.is_set()
        for view, query in queries.items():
            if rows := [dict(r) for r in await sql(ledger, lambda c: c.fetch(query, last[view], mine))]:
                log(e=view, about=ledger, t=now(), rows=rows)
                last[view] = max(r["step"] for r in rows)
        rows = await sql(ledger, lambda c: c.fetch("select id, key, destination, sequence, status, amount from tidewater.sends where sender = any($1) and id >= $2", mine, low))
        low = max(low, min([r["id"] for r in rows if r["status"] == "waiting"] + [max([0] + [r["id"] for r in rows]) - 20_000]))
        for r in rows:
            if r["sequence"] is not None and r["key"] not in numbered:
                numbered.add(r["key"])
                name = (ledger, [l.name for l in G.ledgers].index(r["destination"]), r["sequence"])
                log(e="numbered", about=r["key"], t=now(), name=name)
                spawn(follow_message(name, dict(amount=r["amount"], mark=r["key"])))
        if is_last: return
        await asyncio.sleep(0.7)


def order(source):
    dest, draw = rng.choice([l for l in L if l != source]), rng.random()
    o = dict(dest=dest, to=L[dest]["sinks"][rng.random() < 0.03], expires=None, asset=rng.randrange(2),
             amount=None if rng.random() < 0.3 else rng.randrange(1, 1000), mark=f"{RUN}-{next(marks)}")
    if draw < 0.03: o["to"] = NOBODY
    elif draw < 0.04: o["expires"] = 86_400_000
    elif draw < 0.08: o["expires"] = int(now() * 1000) + rng.choice([60, 120, 2000])
    elif draw < 0.11 and is_reference(source) and is_reference(dest):  # the example contract replies to 02, and traps on anything else
        o.update(to=L[dest]["contract"], amount=None, fuel=20_000, mark=rng.choice(["\2", "\2", "\7"]))
    elif L[dest].get("joined") and draw < 0.3: o.update(to=rng.choice(L[dest]["senders"]), amount=rng.randrange(1, 20_000))
    return o


async def stream(source, dest, start=None, count=None):
    what = "old stream" if count else "stream"
    for turn in itertools.count(random.randrange(64)):
        via, t0, asked, why = A.gateway[turn % len(A.gateway)], now(), start, None
        try:
            async with http.get(f"{via}/v1/lanes/{source}/{dest}/receipts" + (f"?from={start}" if start is not None else ""), read_bufsize=1 << 22,
                                timeout=aiohttp.ClientTimeout(sock_read=20, sock_connect=5)) as r:
                if r.status != 200: why = await r.json(content_type=None)
                else:
                    async for line in r.content:
                        if line.startswith(b"data:") and not line.startswith(b'data: {"from":'):
                            if "end" not in (answer := orjson.loads(line[5:])):
                                why = answer
                                break
                            log(e=what, about=(source, dest, start), via=A.gateway.index(via), t=now(), status=200, answer={"receipt": answer["receipt"]})
                            start = answer["end"]
                            if count and (count := count - 1) == 0: return
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            why = {"detail": repr(error)[:80]}
        log(e="broken", about=(source, dest, start), via=A.gateway.index(via), t0=t0, t=now(), status=(why or {}).get("status", 0), answer=why or {}, old=bool(count))
        if count: return
        if why and why.get("status") == 410: start = None
        await asyncio.sleep(0.25)


async def probe(via, ledger):
    """Asks for what we already know, to catch an old answer given as a current one."""
    while True:
        if is_reference(ledger):
            sink = L[ledger]["sinks"][random.random() < 0.2]
            await once("balance", (ledger, sink), via, f"/v1/ledgers/{ledger}/accounts/{sink}", patience=5)
        if name := latest.get(ledger): await question(random.choice(about_message(name)[:4]), via, 5)
        if known := latest_tx.get(ledger): await question(random.choice(known), via, 5)
        await asyncio.sleep(0.4)


async def overview(via):
    while True:
        await once("health", None, via, "/v1/health", patience=10)
        if random.random() < 0.2: await once("limits", None, via, "/v1/limits", patience=10)
        await asyncio.sleep(2)


async def revisit():
    """Asks about earlier payments: half of them within the retention, and most others around its end."""
    import bisect
    while True:
        await asyncio.sleep(random.expovariate(A.revisits))
        age, draw = A.retention * random.choice([1, 1, 1, 3, 3, 20]) * random.random(), random.random()
        pool = old_messages if draw < 0.6 else old_txs if draw < 0.96 else old_cursors
        if not pool or len(watchers) > 1500: continue
        i = bisect.bisect_left(pool, now() - age, key=lambda x: x[0])
        it = pool[min(len(pool) - 1, i or random.randrange(len(pool)))][1]
        if draw < 0.02: job = asyncio.wait([task := asyncio.create_task(stream(*it, count=3))], timeout=30)
        elif draw < 0.025: job = question(("aggregate", it, "/v1/messages/%d/%d/%d/proof?aggregate=true" % it))
        else: job = question(random.choice(about_message(it) if draw < 0.6 else it))
        spawn(job, watchers)


async def notices(account, finished):
    after = None
    while True:
        is_last = finished.is_set()
        path = "/v1/ledgers/%d/accounts/%s/notices?limit=256" % account + (f"&after={after}" if after else "")
        page = await ask("notices", (*account, after), path, patience=8, passing=("/problems/not-found",))
        if page and page["items"]:
            if after: old_cursors.append((now(), [("old notices", (*account, after), path.replace("limit=256", "limit=3"))]))
            after = page["next"]
        elif is_last: return
        await asyncio.sleep(0 if is_last else 0.7)


async def books(what, ledger):
    accounts = L[ledger]["senders"] + L[ledger]["sinks"]
    if app := apps.get(ledger):
        for a in accounts: log(e=what, about=(ledger, a), t=now(), status=200, answer={"balances": await app.run(app.balances, a, G)})
        if what == "closing": log(e="own books", about=ledger, t=now(), books=await app.run(app.books, G))
        return
    if is_reference(ledger):
        return [await ask(what, (ledger, a), f"/v1/ledgers/{ledger}/accounts/{a}", passing=("/problems/not-found",)) for a in accounts]
    rows = await sql(ledger, lambda c: c.fetch("select * from ledger.balances where account = any($1)", accounts))
    for a in accounts: log(e=what, about=(ledger, a), t=now(), status=200, answer={"balances": {r["asset"]: str(r["balance"]) for r in rows if r["account"] == a}})
    if what == "closing":
        for view, query in [("sends", "tidewater.sends where sender = any($1)"), ("all received", "tidewater.received where recipient = any($1)")]:
            log(e=view, about=ledger, t=now(), rows=[dict(r) for r in await sql(ledger, lambda c: c.fetch("select * from " + query, accounts))])


async def adopt(finished):
    """Begins to use each ledger in the file, as soon as some gateway lists it."""
    global G
    for ledger, accounts in json.load(open(A.ledgers)).items():
        if (ledger := int(ledger)) in L:
            if accounts.get("keys") != L[ledger].get("keys"): L[ledger].update(keys=accounts["keys"]), log(e="new keys", about=ledger, t=now(), keys=accounts["keys"])
            if (url := accounts.get("url")) != L[ledger].get("url"): L[ledger].update(url=url), pools[ledger].set_connect_args(url, timeout=5), await pools[ledger].expire_connections()
            continue
        status, network = await once("network", None, any_gateway(), "/v1/network", patience=2)
        if status != 200 or ledger >= len(network["ledgers"]): return
        G, L[ledger] = wire.genesis(network["genesis"], network["changes"]), {**accounts, "contract": str(accounts.get("contract") or network["ledgers"][ledger]["accounts"])}
        log(e="ledger", about=ledger, t=now(), accounts=L[ledger])
        if url := accounts.get("url"):
            pools[ledger] = await asyncpg.create_pool(url, min_size=0, max_size=6, timeout=5)
            readers.append(asyncio.create_task(listen(ledger, finished)))
        elif kind := accounts.get("application"): apps[ledger] = applications.KINDS[kind](ledger)
        else: readers.extend(asyncio.create_task(notices((ledger, a), finished)) for a in accounts["sinks"] + accounts["senders"][:1])
        opening = None if accounts.get("joined") else await books("opening", ledger)
        for i, sender in enumerate(accounts["senders"]): nonces[ledger, sender] = itertools.count(opening[i]["next_nonce"] if opening else 0)
        for other in L:
            if other != ledger: spawn(stream(ledger, other), watchers), spawn(stream(other, ledger), watchers)
        if "archive" in accounts: record_statements.start(ledger)
        for via in A.gateway: spawn(probe(via, ledger), watchers)


async def main():
    global http
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        finished = asyncio.Event()
        while len(L) < len(json.load(open(A.ledgers))): await adopt(finished)
        async def keep_adopting():
            while True: await asyncio.sleep(0.2), await adopt(finished)
        for job in [keep_adopting(), revisit(), *map(overview, A.gateway)]: spawn(job, watchers)
        await asyncio.sleep(2)
        log(e="began", t=(due := now()), retention=A.retention), RECORD.flush()
        print("began", flush=True)
        while not os.path.exists(A.until):
            await asyncio.sleep(max(0, (due := due + rng.expovariate(A.rate)) - now()))
            if os.path.exists(A.until + ".hold"): continue
            if len(tasks) > 2500 and random.random() < 0.9: continue  # an outage must not drown the recorder
            sender = rng.choice(list(nonces))
            kind, nonce = rng.choices(["plain", "resent", "twin", "overdraft", "forged"], [85, 10, 3, 1, 1])[0], next(nonces[sender])
            for _ in range(1 + (kind == "twin" and is_reference(sender[0]))):  # twins are different transactions with one nonce or key
                orders = [order(sender[0]) for _ in range(rng.randint(1, 3))]
                if kind == "overdraft": orders[-1].update(amount=5 * 10 ** 9, fuel=None, mark=f"{RUN}-{next(marks)}")
                deadline = int(now() * 1000) + rng.choice([-1000, 20, 200, 3000, 600_000]) if rng.random() < 0.15 else None
                if sender[0] in apps: [spawn(place(sender, o, kind == "overdraft" and o is orders[-1])) for o in orders]
                else: spawn(pay(sender, orders, kind) if sender[0] in pools else send(sender, nonce, orders, kind, deadline))
        ended, calm = now(), 0
        while calm < 10 and now() < ended + A.drain:
            await asyncio.sleep(0.5)
            calm = 0 if tasks else calm + 1
        finished.set()
        after, outstanding = "", len(tasks)
        async def evidence(after=""):
            while (page := await ask("evidence", None, "/v1/evidence?limit=256" + after)) and page["items"]: after = "&after=" + page["next"]
        done, left = await asyncio.wait(readers + [asyncio.create_task(c) for c in [evidence(), *(books("closing", l) for l in L)]], timeout=60)
        await record_statements.close()
        log(e="ended", t=now(), sent_until=ended, outstanding=outstanding + len(left), crashed=[repr(d.exception()) for d in done if d.exception()])
        RECORD.close()
        os._exit(0)

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
uvloop.run(main())
