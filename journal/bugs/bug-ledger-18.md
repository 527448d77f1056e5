# `--vote-without-log` reported success for a word that was thrown away (ledger-18)

**How it showed.** A tester who attacked the fix of ledger-1 typed the command just before the replica started. It reported success, and the replica went on waiting.
By reading, the word of an interrupted command could also be obeyed long afterwards.

**Cause.** The command took the disappearance of its file for acceptance, and a starting replica removed that file without obeying it.

**Fix.** The replica acknowledges the word by renaming the file, and the command reports success only for that. The replica takes a word only while the command
holds a lock, so a file that an interrupted command has left counts for nothing.

**Test.** `plain/discarded_word.py`. The interrupted command has no test.

**Cost.** The command and the replica must be of the same release. An empty lock file stays in the data folder.
