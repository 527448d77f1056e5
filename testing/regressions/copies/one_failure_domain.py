# test: upgrade_refuses_a_ledger_with_one_failure_domain_until_its_owner_chooses
"""`upgrade` is given replicas whose files have no `single_copy`, as an earlier release wrote them.

On a host of `init` it must refuse, and say what to write. In a network of `up` it writes that
itself. Until then `health` warns, and does not fail.
"""

from fixture import Network, expect, main

LINE = "single_copy = true\n"
TOPOLOGY = """single_copy = true
accounts = 80
[[host]]
name = "north"
address = "north.example.net"
nodes = ["ledger/0/0..2", "ledger/1/0..1", "validator/0"]
[[host]]
name = "south"
address = "south.example.net"
nodes = ["ledger/0/3", "ledger/1/2..3"]
"""


def remove_declarations(host):
    for file in host.glob("ledger-*.toml"):
        file.write_text(file.read_text().replace(LINE, ""))


def on_two_hosts():
    net = Network()
    (net.root / "topology.toml").write_text(TOPOLOGY)
    net.run("init", "topology.toml")
    for name in ("north", "south"):
        remove_declarations(net.dir / "hosts" / name)
    net.run("upgrade", "--host", "south")
    done = net.run("upgrade", "--host", "north", check=False)
    is_refused = done.code == 1 and "ledger 0 has one failure domain" in done.text
    expect(is_refused and "ledger 1" not in done.text, done.text)
    expect("`single_copy = true`" in done.text and "ledger-0-2.toml" in done.text, done.text)

    files = sorted(net.dir.glob("hosts/north/ledger-0-*.toml"))
    texts = [it.read_text() for it in files]
    for lines in (['mirror = "second"\n', "", ""], [LINE] * 3):
        for file, line, text in zip(files, lines, texts, strict=True):
            file.write_text(line + text)
        done = net.run("upgrade", "--host", "north", check=False)
        expect(done.code == 0, f"with {lines}: {done.text}")


def on_this_machine():
    net = Network.local("reference,reference", replicas=1)

    def declared():
        return [it["declared"] for it in net.json("health", check=False)["on_one_host"]]

    expect(declared() == [True, True], "`up` declares no single copy")
    net.down()
    remove_declarations(net.host)
    net.up()
    net.await_ready()
    said = net.run("health", check=False).text
    expect(declared() == [False, False] and "london, frankfurt. Its loss" in said, said)
    net.down()
    net.run("upgrade")
    expect(LINE in net.config("ledger/1/0").read_text(), "`upgrade` declares no single copy")


def check():
    on_two_hosts()
    on_this_machine()


main(check)
