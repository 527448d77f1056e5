# Writing a file deleted its owner's `NAME.draft` (power-7)

**How it showed.** An attempt to break the fix of power-5 made the keys `my.key.draft` and `my.key`. The first was gone.

**Cause.** That fix wrote every file through `NAME.draft`, now also in people's own folders, and took an unlocked one for a crashed writer's.

**Fix.** The draft is `NAME.tidewater-draft`. A replaced file also keeps its group, and its owner where that is allowed, so that governors can still share an order.

**Tests.** `a_persons_own_draft_is_left_alone`, and `testing/regressions/power/own_draft.py`.

**Cost.** None.
