# A database's account `0x…` had an empty statement, and `Müller` was hex in a CSV

**How it showed.** The check of a bank's daily use credited accounts with such names. The first had 165 entries in its books, and a complete statement with no row. An IBAN with spaces and `Müller` were hex in the CSV, against the manual.

**Cause.** An address has two text forms. The commands read `0x` and hex digits as bytes, and SQL reads them as text. And the CSV began from the JSON's form, which allows only graphic ASCII.

**Fix.** On a ledger behind a connector, a statement and a webhook search for both readings. Reading it only as text would break each link that is made from a row's JSON. The CSV shows letters, digits and inner spaces of any script as text. JSON keeps its form, which programs may already decode.

**Limit.** If a database has both an account named `0x1234` and one with those two bytes, one statement lists both, and only the JSON tells their rows apart.

**Test.** `testing/regressions/archive/text_addresses.py`.
