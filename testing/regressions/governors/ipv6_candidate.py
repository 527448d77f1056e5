# test: a_candidate_listens_at_its_ipv6_address
#   bug: governors-20
"""A candidate listens at the IPv6 address that it was given. --control: an IPv4 address."""

from ops import CONTROL, main, need, socket, until


def play(net):
    with socket.socket(socket.AF_INET6) as it:
        it.bind(("::1", 0))
    net.start()
    net.run("committee", "candidate", "validator/4", "--address", "127.0.0.1:1500" if CONTROL else "[::1]:1500")
    net.change("--remove", "validator/0", "--add", "validator-4.member")
    need(net.settled(), "the handover")
    is_voting = until(lambda: net.json("health", check=False).get("margin") == 1, 15)
    net.show("health")
    return ["a validator that joined with an IPv6 address listens on IPv4 only, and nobody can reach it"] * (not is_voting)


main(play)
