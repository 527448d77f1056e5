"""Checks Tidewater's promises from the outside. Written from the documents alone: see docs/concepts/promises.md."""
