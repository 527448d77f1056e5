"""The error for invalid input, with the name that docs/reference/protocol.md gives it."""

from .pickling import PicklableError


class VerifyError(PicklableError):
    """Some bytes do not prove what they claim. `reason` is a name such as `WrongRoot`."""

    def __init__(self, reason: str, detail: object) -> None:
        super().__init__(f"{reason}: {detail}")
        self.reason = reason


def require(holds: bool, reason: str, detail: object) -> None:
    if not holds:
        raise VerifyError(reason, detail)
