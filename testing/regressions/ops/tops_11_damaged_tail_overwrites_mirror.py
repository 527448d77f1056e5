# test: heavy::a_damaged_last_record_of_the_history_is_mended_from_the_mirror
#   bug: tops-11
"""One bit flips in the last record of the store's history.

That looks like a torn write. The start must not put the store's file in place of the mirror's.

--control: the bit flips in the mirror's file instead.
"""

from common import CONTROL, main, need, until

NAME = "ledger/0/0"


def play(net):
    net.init(replicas=(1, 1))
    folders, config = [net.data(0, 0) / "store", net.root / "mirror"], net.host / "ledger-0-0.toml"
    folders[1].mkdir()
    config.write_text(f'mirror = "{folders[1]}"\n' + config.read_text())
    need(net.up() and net.all_ready(), "up")
    net.pay("london/17", "frankfurt/17", 5, "--wait")
    net.run("nodes", "stop", NAME)
    names = (it.name for it in folders[0].glob("history-*[0-9]"))
    name = max(names, key=lambda it: int(it.split("-")[-1]))
    whole = (folders[1] / name).read_bytes()
    with open(folders[CONTROL] / name, "r+b") as file:
        file.seek(len(whole) - 20)
        file.write(bytes([whole[-20] ^ 1]))
    net.run("nodes", "start", NAME)
    need(until(lambda: net.is_ready(NAME)), "the start")
    is_kept = all((it / name).read_bytes().startswith(whole) for it in folders)
    return [f"{name} has lost its last record"] * (not is_kept)


main(play)
