# test: upgrade_refuses_an_open_network_until_its_operator_says_that_this_is_meant
"""`upgrade` is given a network file with no `[access]` and no `open`, as earlier releases wrote."""

from fixture import Network, expect, main

LINE = "open = true\n"
TOPOLOGY = """single_copy = true
accounts = 80
[[host]]
name = "north"
address = "north.example.net"
nodes = ["ledger/0/0", "ledger/1/0", "validator/0"]
"""


def check():
    net = Network()
    (net.root / "topology.toml").write_text(LINE + TOPOLOGY)
    net.run("init", "topology.toml")
    net.run("upgrade", "--host", "north")

    file = net.dir / "hosts/north/network.toml"
    first, rest = file.read_text().replace(LINE, "").split("\n", 1)
    file.write_text(f"{first}\n{rest}")
    for flags in (["--check"], []):
        done = net.run("upgrade", "--host", "north", *flags, check=False)
        expect(done.code == 1 and "anybody can read" in done.text, done.text)

    for line, tables in ((LINE, ""), ("", "\n[access.london]\nopen = true\n")):
        file.write_text(f"{first}\n{line}{rest}{tables}")
        done = net.run("upgrade", "--host", "north", check=False)
        expect(done.code == 0, f"with {line + tables!r}: {done.text}")


main(check)
