# test: health_reports_an_archive_that_is_down_or_short_of_disk_and_a_webhook_that_fails
"""The command, the gateway's verdict and the metrics tell each problem, and its end."""

from urllib.request import urlopen

from fixture import Network, expect, main, until, within
from receiver import Receiver


def findings(net):
    """What both `health` and the explorer say of archives."""
    said = net.run("health", check=False).text.splitlines()
    shown = [it["text"] for it in net.get("/v1/health")[1]["verdict"]["findings"]]
    return [[line for line in lines if "archive" in line] for lines in (said, shown)]


def expect_finding(net, *words):
    """Expects one finding with all these words, or else none."""

    def is_told(lines):
        return len(lines) == bool(words) and all(it in lines[0] for it in words)

    is_found = within(60, lambda: all(map(is_told, findings(net))))
    expect(is_found, f"instead of {words} they say {findings(net)}")


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    receiver = Receiver(net)
    expect_finding(net)

    receiver.is_refusing = True
    net.pay("london/1", "frankfurt/2", 5, "--wait")
    expect_finding(net, "failing webhook", "frankfurt")
    receiver.is_refusing = False
    expect_finding(net)

    net.stop("archive/0")
    expect_finding(net, "do not answer", "london")
    metrics = urlopen(f"{net.url}/metrics").read().decode()
    expect('tidewater_archive_live{ledger="0"} 0' in metrics, "no metric says so")

    config = net.config("archive/0")
    config.write_text(f"{config.read_text()}min_free_bytes = {2**62}\n")
    net.start("archive/0")
    expect_finding(net, "min_free_bytes", "london")
    said = until(
        "an answer", lambda: (it := net.run("statement", "london", check=False)).code == 3 and it
    )
    expect("min_free_bytes" in said.text, f"a statement gives no cause: {said.text}")


main(check)
