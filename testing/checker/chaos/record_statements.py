"""The part of record.py that reads statements, and copies what the webhooks' receiver got. Judges nothing."""

import asyncio
import csv
import random
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlencode

import aiohttp
import orjson

import __main__ as record

ALL = "all"
# A webhook's pause after a failure reaches 60 s.
PATIENCE_S = 70
cursors: dict[int, list[str]] = defaultdict(list)
# By ledger, the time of the last block that has applied one of our messages.
newest_ms: dict[int, int] = defaultdict(int)


async def read_page(what, ledger, account, after=None, **query):
    query |= {key: value for key, value in dict(account=account, after=after).items() if value not in (None, ALL)}
    about = ledger, account, after, query.get("reference")
    path = f"/v1/ledgers/{ledger}/statement?{urlencode(query)}"
    status, page = await record.once(what, about, record.any_gateway(), path, patience=15)
    return status, page if status == 200 else None


async def follow(ledger, account):
    """Keeps a cursor through every fault, as statements.md tells a reader to."""
    after = None
    while True:
        limit = 256 if account == ALL else random.choice([1, 3, 20, 256])
        status, page = await read_page("statement", ledger, account, after, limit=limit)
        after = page["next"] if page else None if status == 410 else after
        if page:
            cursors[ledger].append(after)
        await asyncio.sleep(0 if page and page["more"] else random.uniform(0.5, 2.5))


async def sample(ledger):
    """Reads a few of everybody's rows, from a recent cursor or from any."""
    while True:
        await asyncio.sleep(2)
        if known := cursors[ledger][random.choice([0, -8]) :]:
            await read_page("sample", ledger, ALL, random.choice(known), limit=100)


def accounts_of(ledger):
    own = record.L[ledger]
    return own["senders"] + own["sinks"] + [ALL] * (own["archive"] == "whole")


def start(ledger):
    for job in [sample(ledger), *(follow(ledger, it) for it in accounts_of(ledger))]:
        record.spawn(job, record.watchers)


async def search(name, reference):
    """Looks for a transfer at both ends, as soon as we have its receipt."""
    ends = [it for it in name[:2] if "archive" in record.L[it]]
    await asyncio.gather(*(read_page("search", it, ALL, reference=reference) for it in ends))


async def read_whole(ledger, account):
    """The last page, with the rows of all pages."""
    rows, after = [], None
    while page := (await read_page("closing page", ledger, account, after, limit=256))[1]:
        rows, after = rows + page["items"], page["next"]
        if not page["more"]:
            return {**page, "items": rows}
    return None


async def download(ledger, account):
    url = f"{record.any_gateway()}/v1/ledgers/{ledger}/statement.csv?partial=true&account={account}"
    try:
        async with record.http.get(url, raise_for_status=True, timeout=aiohttp.ClientTimeout(total=20)) as answer:
            return [(int(it["position"]), it["outcome"]) for it in csv.DictReader((await answer.text()).splitlines())]
    except (aiohttp.ClientError, TimeoutError):
        return None


def taken_events():
    return [orjson.loads(it) for it in Path("webhooks.jsonl").read_bytes().split(b"\n")[:-1]]


async def close_account(ledger, account, deadline):
    """Waits until the statement has every outcome, and returns its last credit."""
    while True:
        began, whole = record.now(), await read_whole(ledger, account)
        is_read = whole and (whole["complete"] or whole["gaps"] and whole["time_ms"] >= newest_ms[ledger])
        if is_read and all(it["outcome"] != "pending" for it in whole["items"]) or record.now() > deadline:
            break
        await asyncio.sleep(1)
    file = whole and account != ALL and await download(ledger, account)
    record.log(e="closing statement", about=(ledger, account), t0=began, t=record.now(), answer=whole, csv=file)
    credits = [
        it["message"]
        for it in (whole["items"] if whole else [])
        if it["message"].split("/")[1] == str(ledger) and it["outcome"] == "delivered" and it["body"]["amount"]
    ]
    return {(ledger, account, it) for it in credits[-1:]}


async def close():
    """Reads every statement again from its start, and waits for the webhooks to get as far."""
    deadline, ledgers = record.now() + PATIENCE_S, [it for it in record.L if "archive" in record.L[it]]
    jobs = [close_account(ledger, account, deadline) for ledger in ledgers for account in accounts_of(ledger)]
    if not jobs:
        return
    awaited = set().union(*await asyncio.gather(*jobs))
    while True:
        # Each follower reads once more in this time.
        await asyncio.sleep(3)
        events = taken_events()
        awaited -= {(*it["about"], it["event"]["data"].get("message")) for it in events if it["event"]}
        if not awaited or record.now() > deadline:
            break
    for it in events:
        record.log(**it)
