# test: writing_a_file_removes_no_draft_of_the_users
#   bug: power-7
"""power-7. Writing NAME deletes the user's own NAME.draft without a word, even if that is a secret key or a signed order. CONTROL=1 names them NAME.old."""

from lab import *

suffix, bugs = ".old" if os.environ.get("CONTROL") else ".draft", []
with Lab() as net:
    net.start(*SMALL)
    governor = ["--key", net.dir / "faucet/governor-1-0.key"]
    for name, command in ("my.key", lambda it: ["keys", "new", it]), ("pause", lambda it: ["limits", "pause", "london/frankfurt", "--order", it, *governor]):
        net.run(*command(name + suffix)), net.run(*command(name))
        if not (net.root / (name + suffix)).exists(): bugs.append(f"`{' '.join(command(name)[:2])}` for {name} deleted {name + suffix}")
verdict(bugs)
