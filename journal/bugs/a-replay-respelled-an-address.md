# A replay respelled an address, and its repeat was "a different send"

**Found by** the check of faults from other people's reports, at `42474383`.

**How it showed.** A payment to an EVM address with its checksum's capitals was put back by a replay. Its exact repeat then failed with 23505, which invites a second payment under a new key.

**Cause.** The journal has a recipient's bytes, and the replay wrote them in lower case. Repeats were compared as text, also in the hash of a pruned send.

**Fix.** A repeat is compared by its bytes, and `prune` hashes one spelling of them. A key that an earlier version pruned is tried in the spelling given, and in the one that a replay would have written. `extra` now has an unusual spelling of up to 130 bytes, so the views show it after a replay too.

**Cost.** A repeat converts four fields, and a pruned one takes four hashes. That makes a wrong match of the 32 bits that are kept four times as likely. A key that version 22 pruned is still refused in a third spelling.

**Tests.** The cases of `crates/ledgers/send-cases.txt` that name bytes, and `a_key_that_version_22_has_pruned_is_repeated_in_its_own_spelling_or_its_replays`.
