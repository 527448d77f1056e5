# An agent could give itself its operator's word

**Found by** the review of `42474383`, by reading. It was not seen in a run.

**Cause.** An agent takes the removal of a damaged `last_signed` for the word, since it tells its operator to remove it only if the store is current. But a standby removed an empty file by itself, just before it followed the active agent. If that agent died in between, nobody had spoken.

**Fix.** No agent removes the file. A standby replaces an empty one with the followed header, in one rename.

**Tests.** `a_standby_replaces_an_empty_file_by_a_followed_header_and_never_removes_it`, and `testing/regressions/database/empty_last_signed.py` on real processes.
