"""What became of a message, from what its two ledgers show: docs/reference/ledger.md, "Ids".

`vectors/fates.json` has every case, and the Rust client passes it too.
"""

from typing import Literal

AtSource = Literal["Kept", "Unsent", "Lost", "Reused", "Unknown"]
AtDestination = Literal["Nothing", "Pruned", "Same", "Other", "Uncompared"]
Fate = Literal["Applied", "Pending", "Displaced", "Lost", "Pruned", "Unknown"]


def fate(source: AtSource, destination: AtDestination, *, may_reopen: bool) -> Fate:
    """`may_reopen` says that a recovery may replace what the destination has under the number."""
    match destination, source:
        case "Same", _:
            return "Applied"
        # An adoption takes a lost message's receipt off its number, and leaves its effect.
        case _, "Lost" | "Reused":
            return "Lost"
        case "Pruned", _:
            return "Pruned"
        case "Uncompared", "Kept" | "Unknown":
            return "Unknown" if may_reopen else "Applied"
        # Only the source can rule out that it has lost the message.
        case _, "Unknown":
            return "Unknown"
    return "Pending" if destination == "Nothing" or may_reopen else "Displaced"
