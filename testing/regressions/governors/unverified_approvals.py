# test: a_proposal_shows_only_valid_approvals
#   bug: governors-44
"""governors-44: `committee show FILE` counts and names approvals that it has not verified, so an edited proposal looks as if members had approved it.

--control: the file is not edited."""
from ops import CONTROL, main, need, say


def play(net):
    net.start()
    net.run("committee", "propose", "next.toml", "--add-asset", "MILES:london:0")
    net.run("committee", "approve", "next.toml", "--key", net.vote_key(0), net.vote_key(1))
    file = net.root / "next.toml"
    need("MILES" in file.read_text(), "the asset is not in the file")
    if not CONTROL:
        file.write_text(file.read_text().replace("MILES", "GOLD"))
    net.show("committee", "show", "next.toml")
    shown = net.json("committee", "show", "next.toml", check=False)
    say(shown.get("approved_by"))
    is_edited = "GOLD" in str(shown.get("added"))
    return ["`committee show` named members as approvers of a proposal that they never saw"] * (is_edited and bool(shown["approved_by"]))


main(play)
