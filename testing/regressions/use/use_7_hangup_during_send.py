# test: send_says_not_to_pay_again_when_its_terminal_closes
#   bug: use-7
"""The terminal closes (SIGHUP) while `send`, with its output in a file, waits for its receipt.

The sender is debited, so it must exit with 3, and the file must say not to pay again.
--control ends it with SIGTERM.
"""

import signal
import subprocess
import time

from common import BIN, CONTROL, Bug, Network, main, spawn, within


def check(folder):
    network = Network(folder / "net")

    def balance():
        return network.cli("balance", "london/0").stdout

    network.cli("nodes", "stop", "relayer/0")
    before = balance()
    with open(folder / "payroll.log", "w") as log:
        command = [BIN, "send", "transfer", "--amount", "10", "--to", "frankfurt/1", "--wait"]
        send = spawn(
            [*command, "--dir", network.dir],
            stdout=log,
            stderr=subprocess.STDOUT,
            preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),
        )
    assert within(20, lambda: balance() != before) and send.poll() is None
    time.sleep(0.5)
    send.send_signal(signal.SIGTERM if CONTROL else signal.SIGHUP)
    code, said = send.wait(60), (folder / "payroll.log").read_text()
    print(f"send gave {code}, and said {said!r}")
    if code != 3 or not said:
        raise Bug(
            f"london/0 is debited, and send ended with {code} and {len(said)} bytes of output"
        )


main(check)
