# A replica ignored the word of an operator with a strict umask (ledger-30)

**How it showed.** A tester of the replica's fixes ran a replica as its own user, as the systemd unit does, and typed `--vote-without-log` as root with a umask of 027.
The command said that the replica was not waiting, while `health` went on asking for it.

**Cause.** Since the fix of ledger-18 the replica must read the word's file and its lock, and it could not.

**Fix.** The command makes both readable. The data folder itself stays private.

**Test.** `testing/regressions/plain/word_from_another_user.py`.

**Cost.** None. Once root has given a word, the lock is root's, so a later word must come from root too.
