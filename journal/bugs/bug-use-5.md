# use-5: a misread connection string put its password in a log

**How it showed.** A check of plain use found it. With a byte order mark in the URL's file, the agent logged the URL as an unknown option.

**Cause.** The text was taken for `name=value`, and the library's error quotes the name.

**Fix.** The mark is skipped. An error quotes only the name of an option of libpq.

**Tests.** In `testing/regressions`, `use/use_5_password_in_error.py`, and the unit test `a_misread_string_is_not_quoted`.

**Cost.** A misspelt option is no longer named.
