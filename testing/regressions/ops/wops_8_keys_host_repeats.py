# test: keys_host_can_be_repeated_after_any_failed_write
#   bug: wops-8
"""`keys host` fails at each of its files in turn, since a folder has that name, and is repeated."""

from common import main

NODES = ["ledger/0/0", "validator/0..1", "relayer/0"]


def files(host):
    return {it.relative_to(host): it.read_bytes() for it in host.rglob("*") if it.is_file()}


def play(net):
    net.run("keys", "host", "model", *NODES)
    model, bugs = net.root / "model", []
    for number, name in enumerate(sorted(files(model))):
        host = net.root / f"host-{number}"
        (host / name).mkdir(parents=True)
        net.run("keys", "host", host, *NODES, check=False)
        (host / name).rmdir()
        keys = {it for it in files(host).items() if it[0].suffix == ".key"}
        if net.run("keys", "host", host, *NODES, check=False).returncode:
            bugs.append(f"it cannot be repeated after it failed at {name}")
        elif files(host).keys() != files(model).keys() or not keys <= files(host).items():
            bugs.append(f"after it failed at {name}, a key is changed or a file is missing")
        else:
            for key in host.glob("keys/*.key"):
                public = net.json("keys", "show", key)["public_key"]
                lists = [host / "public-keys.toml", *host.glob(f"keys/{key.name}.rotation")]
                bugs += [f"{it} lacks {key.name}" for it in lists if public not in it.read_text()]

    # A key that has voted must never pass for a new one.
    for marker in [*model.glob("keys/*.first-start"), *model.glob("keys/*.rotation")]:
        marker.unlink()
    used = files(model)
    net.run("keys", "host", model, *NODES, check=False)
    return bugs + ["a repeat has changed the files of used keys"] * (files(model) != used)


main(play)
