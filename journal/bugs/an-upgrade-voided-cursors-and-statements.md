# During an upgrade no statement worked, and afterwards no saved cursor

**How it showed.** The check of a rolling upgrade from `42474383` found it before any release. A new command could not read an old archive, nor an old gateway a new one. A new archive read no block from an old ledger. A saved cursor got 404, and a webhook's `after` kept its archive from starting.

**Cause.** Earlier fixes had added fields to the canonical encodings of a query and a statement, a third number to the cursor, and a call that old replicas lack.

**Fix.** The new fields travel as fields of the protobuf messages. A replica without that call counts as one that vouches for no addresses. A cursor of two numbers is taken as far as the store's first gap since its conversion: before that, every copy of a store has the same rows, so the missing hash could show nothing.

**Limits.** Beyond such a gap a cursor of two numbers gets 410, so an old gateway cannot page past it. A new `health` says that an old archive does not answer.

**Tests.** `a_search_and_its_result_keep_the_encodings_of_42474383`, `a_copy_goes_on_from_a_bookmark_only_if_it_has_read_the_same_row_before_it`, and `testing/regressions/archive/first_format.py`. A new archive beside an old replica needs the old program, so only that check's script shows it.
