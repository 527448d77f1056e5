"""Which adoptions count against a receipt. No network is needed."""

from types import SimpleNamespace
from typing import Any

import pytest

from tidewater.adoptions import ProvedAdoption, first_reopened
from tidewater.checkpoint import NUMBERS_IN_AN_ERA
from tidewater.encoding import U64_MAX
from tidewater.receipt import Applied
from tidewater.tree import EMPTY_TREE, Span


def header(height: int) -> Any:
    return SimpleNamespace(era=0, height=height)


# Block 10 adopts era 1 in its second entry, and era 2 in its fourth.
ADOPTIONS = {
    1: ProvedAdoption(header(10), index=1, reopened_from=3, previous_era=0),
    2: ProvedAdoption(header(10), index=3, reopened_from=5, previous_era=1),
}


@pytest.mark.parametrize(
    ("height", "index", "certified_in", "reopened"),
    [
        (9, 0, 0, 3),
        (10, 0, 0, 3),
        (10, 2, 1, 5),
        (10, 4, 2, U64_MAX),
        # A certificate of rules 1 has the era 0, whenever it was made.
        (10, 2, 0, 5),
        (11, 0, 0, U64_MAX),
    ],
)
def test_an_adoption_in_a_receipts_own_block_reopens_only_what_came_before_it(
    height: int, index: int, certified_in: int, reopened: int
) -> None:
    entry = Applied(0, Span(0, 10), certified_in * NUMBERS_IN_AN_ERA + 7, EMPTY_TREE, (), (), ())
    signed = SimpleNamespace(header=header(height))
    receipt: Any = SimpleNamespace(rules=2, signed_header=signed, index=index, entry=entry)
    assert first_reopened(receipt, 2, ADOPTIONS.__getitem__) == reopened
