# test: nothing_is_called_settled_while_no_validator_answers
#   bug: governors-40
"""governors-40: `committee show` says that every ledger is settled, in the epoch before a decided change, when it hears from no validator.

--control: the validators answer."""
import signal

from ops import CONTROL, main, os, say


def play(net):
    net.start()
    net.run("committee", "candidate", "validator/4")
    net.run("nodes", "stop", "relayer/0")
    net.change("--remove", "validator/0", "--add", "validator-4.member")
    pids = [] if CONTROL else [net.pid(f"validator/{it}") for it in range(4)]
    for it in pids:
        os.kill(it, signal.SIGSTOP)
    net.show("committee", "show")
    shown = net.json("committee", "show", check=False)
    for it in pids:
        os.kill(it, signal.SIGCONT)
    net.show("committee", "show")
    return ["`committee show` said settled after a change was decided and before any ledger had handed over"] * (shown.get("settled") is True)


main(play)
