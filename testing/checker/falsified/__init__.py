"""Proof that each check can fail: ways to falsify a true record, each of which its check must notice."""

from . import blocks, budgets, evidence_and_accounts, forms, gateway, limits, liveness, mixed
from .registry import FALSIFICATIONS, unnoticed

__all__ = [
    "FALSIFICATIONS",
    "blocks",
    "budgets",
    "evidence_and_accounts",
    "forms",
    "gateway",
    "limits",
    "liveness",
    "mixed",
    "unnoticed",
]
