# stall-21: a read error on one copy of `KEY.rotation` kept a validator down

**How it showed.** With one of four validators down, and an I/O error on another's `KEY.rotation`, that one exited at every start and the lanes stopped. A tester who attacked the record's second copy found it.

**Cause.** Only a missing copy, or one with wrong bytes, made the validator try the other. A bad sector usually gives an error instead.

**Fix.** A failed read counts as damage if the other copy is intact, and is still an error otherwise. The repair follows symbolic links, so a copy that can be neither read nor replaced is removed and written anew.

**Test.** `unreadable_rotation_file.py`, in which a link to `/proc/self/mem` stands in for the sector.

**Cost.** A link to a failed disk becomes a plain file beside the key.
