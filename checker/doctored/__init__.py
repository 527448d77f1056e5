"""Proof that each check can fail: ways to falsify a true record, each of which its check must notice."""

from . import answers, blocks, claims, clocks, holds
from .scalpel import DOCTORS, unnoticed

__all__ = ["DOCTORS", "answers", "blocks", "claims", "clocks", "holds", "unnoticed"]
