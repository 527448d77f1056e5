"""Lets an exception pass from one process to another, as a pool's worker sends it to its parent."""

from typing import Any


class PicklableError(Exception):
    """Is unpickled without its constructor, whose parameters need not match its `args`."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Exception.__new__, (type(self), *self.args), self.__dict__
