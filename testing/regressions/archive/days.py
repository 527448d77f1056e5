"""Two banks that close their days: london is a reference ledger, and frankfurt a database."""

import math
import time
from datetime import UTC, datetime, timedelta

from fixture import Network, until
from statements import caller


class Banks:
    """Each bank has a folder with its own key. Their agreement may be rewritten at any time."""

    def __init__(self) -> None:
        self.net = net = Network.local("reference,postgres", "--archives=true", replicas=1)
        net.stop("archive/0..1")
        for config in net.config("archive/0"), net.config("archive/1"):
            config.write_text(f"cut_off_step_s = 1\n{config.read_text()}")
        net.start("archive/0..1")
        net.database(1).sql("select ledger.deposit('{1,5}', 'EUR', 1e6)")
        self.london, self.frankfurt = (caller(net, net.key(it)) for it in (0, 1))
        self.days = [datetime.now(UTC).date() + timedelta(it) for it in (0, 1)]
        self.await_archives()

    def await_archives(self) -> None:
        def is_current(ledger: int) -> bool:
            return self.net.run("statement", ledger, "--limit", 1, check=False).code == 0

        until("both archives", lambda: is_current(0) and is_current(1))

    def agree(self, *cut_offs: int, accounts: tuple[str, ...] = ()) -> None:
        """Ends the first of `days`, and then the second, at these Unix times."""
        lines = [f"accounts = {list(accounts)}", "[days]"]
        for day, end in zip(self.days, cut_offs, strict=False):
            lines.append(f"{day} = '{datetime.fromtimestamp(end, UTC).isoformat()}'")
        for home in self.net.dir, self.london[1], self.frankfurt[1]:
            (home / "settlement.toml").write_text("\n".join(lines))

    def ask(self, day: int, *flags: object) -> dict:
        return self.net.json("positions", "--day", self.days[day], *flags, check=False)

    def closed(self, day: int, *flags: object) -> dict:
        """The first answer that is not "not yet"."""

        def answer() -> dict | None:
            found = self.ask(day, *flags)
            return None if any(it["state"] == "not yet" for it in found["unclosed"]) else found

        return until("the day to close", answer)


def pass_a_cut_off() -> int:
    """Waits for the next whole second, and returns it."""
    cut_off = math.floor(time.time()) + 1
    until("the cut-off", lambda: time.time() > cut_off)
    return cut_off
