"""What the scripts about archives ask of them."""

import shutil

from fixture import expect, folder, until


def statement(net, of, *flags):
    """The whole statement, or an empty one while the archive does not answer."""
    found = net.json("statement", of, "--limit", 1_000_000, *flags, check=False)
    return found if "items" in found else {"items": [], "gaps": []}


def await_outcome(net, ledger, reference, outcome):
    def outcomes():
        found = statement(net, ledger, "--reference", reference)
        return [it["outcome"] for it in found["items"]]

    until(f"{reference} to be {outcome} at {ledger}", lambda: outcomes() == [outcome])


def accounted_for(found, lane):
    """The numbers of `lane` that a statement lists, or shows as missing, with any repeats."""
    ids = [it["message"].rpartition("/") for it in found["items"]]
    gaps = [it for it in found["gaps"] if f"{it['source']}/{it['destination']}" == lane]
    gaps = [it for it in gaps if it["missing"] == "messages"]
    missing = [number for it in gaps for number in range(it["start"], it["end"])]
    return sorted([int(number) for of, _, number in ids if of == lane] + missing)


def proven(net, message, *flags):
    """What `verify` says of a new proof of `message`."""
    file = folder() / "payment.proof"
    done = net.run("proof", message, "--out", file, *flags, check=False)
    expect(done.code == 0, f"there is no proof of {message}: {done.text}")
    return net.json("verify", file, check=False)


def caller(net, key=None):
    """The flags with which a command calls with this key, or with none."""
    home = folder()
    shutil.copy(net.dir / "network.toml", home)
    if key:
        shutil.copy(key, home / "client.key")
    return "--dir", home


def references(found):
    """The references of a statement's transfers."""
    bodies = [it["body"] for it in found["items"]]
    return [bytes.fromhex(it["data"]).decode() for it in bodies if it["kind"] == "transfer"]
