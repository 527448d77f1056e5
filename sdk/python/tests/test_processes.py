"""Errors pass between processes."""

import pickle

import pytest

from tidewater import Displaced, MessageId, NonceTaken, TooOld, Unreplaced, VerifyError


@pytest.mark.parametrize(
    "error",
    [
        VerifyError("WrongRoot", "a row"),
        TooOld({"type": "/problems/pruned", "detail": "gone"}),
        NonceTaken(7, "0/ab"),
        Unreplaced("0/ab"),
        Displaced(MessageId(0, 1, 7)),
    ],
)
def test_an_error_is_unpickled_whole(error: Exception) -> None:
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
