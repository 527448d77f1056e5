# test: an_empty_last_signed_file_keeps_no_standby_out
#   bug: database-22
"""database-22: after an upgrade, a standby agent that has never signed takes its empty `last_signed` for damaged, and never takes over.

TIDEWATER_OLD_BIN is a build of 3dea7f5b. Its standby runs for a moment, and creates the file. Without that variable the script
creates the empty file itself. --control removes the file before the new standby starts.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    config, file = net.host / "standby.toml", net.host / "standby.last-signed"
    text = re.sub(r'metrics = ".*"', f'metrics = "127.0.0.1:{free_port()}"', (net.host / "ledger-0-0.toml").read_text())
    config.write_text(re.sub(r'last_signed = ".*"', f'last_signed = "{file}"', text))
    need(str(file) in config.read_text(), "the configuration has no last_signed")
    arguments = ["postgres", "agent", "--config", config, "--url-file", net.host / "keys/ledger-0-0.url"]
    if old := os.environ.get("TIDEWATER_OLD_BIN"):
        net.children.append(earlier := subprocess.Popen([old, *arguments], cwd=net.root))
        need(until(file.exists), "the earlier standby made no file")
        time.sleep(2), stop(earlier)
    else:
        file.touch()
    print("The earlier release's standby left", file.stat().st_size, "bytes.")
    if CONTROL:
        file.unlink()
    net.spawn(*arguments, name="standby"), time.sleep(3)
    print("With the standby waiting, health exits with", net.run("health", check=False).returncode, (net.root / "standby.err").read_text())
    net.run("nodes", "stop", "ledger/0/0")
    pay(london, "rent", "frankfurt")
    works = ended(london, 30)
    print("The payment is", status(london, "rent"), (net.root / "standby.err").read_text())
    verdict(works, "an upgraded standby that had never signed did not take over")
