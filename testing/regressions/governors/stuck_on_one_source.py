# test: health_counts_no_validator_that_is_stuck_on_one_source
#   bug: known-23
"""`health` does not count a validator that is stuck on one source.

One validator of four is down, and another cannot reach london, so london's lanes stand."""

from ops import main, need, until


def play(net):
    net.start()
    net.run("nodes", "stop", "validator/0..1")
    config = net.host / "validator-1.toml"
    replicas = ", ".join(f'"ledger/0/{it}"' for it in range(4))
    config.write_text(config.read_text() + f'[proxy]\naddress = "127.0.0.1:1"\nonly = [{replicas}]\n')
    net.run("nodes", "start", "validator/1", check=False)
    need(net.pays("frankfurt", "london", 40), "frankfurt's lane does not move")

    def has_noticed():
        net.run("send", "transfer", "--from", "london/99", "--to", "frankfurt/99", "--amount", "0.01")
        return "the lanes from london are stalled until 1 more can vote" in net.run("health", check=False).stdout

    if not until(has_noticed, 25):
        net.show("health")
        return ["`health` counts a validator that signs nothing for london"]
    stuck = [it["stuck_on"] for it in net.json("health", check=False)["validators"]]
    return [f"`health` says that the validators are stuck on {stuck}"] * (stuck[1] != 0)


main(play)
