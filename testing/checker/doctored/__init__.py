"""Proof that each check can fail: ways to falsify a true record, each of which its check must notice."""

from . import answers, blocks, budgets, caps, claims, clocks
from .scalpel import DOCTORS, unnoticed

__all__ = ["DOCTORS", "answers", "blocks", "budgets", "caps", "claims", "clocks", "unnoticed"]
