# The operator's word followed a symbolic link, and a waiting ledger was called overloaded

A tester of the replica's fixes noticed both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--vote-without-log`, typed as root, truncated the target of a link that the replica's user had put in its data folder, and made it readable | The command opened its lock file, and set the word's mode, by name | It locks the data folder itself, creates the word only as a new file, and sets the mode through its handle | `the_word_follows_no_link_in_the_data_folder` |
| While a replica waited for its operator, `health` also said that the ledger cannot keep up with its load | Any three seconds without a block counted as overload | Not while a peer says that it does not vote, and the rest are no quorum | `a_ledger_that_waits_for_an_operator_is_not_called_overloaded` |

**Cost.** The command and the replica must be of the same release.
