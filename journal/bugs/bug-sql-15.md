# sql-15: a passing error inside `RAISE LOG` refused a good payment

**How it showed.** A trigger logged a name from a table that was missing for three seconds.

**Who found it.** An outside check of the connectors.

**Cause.** Any error whose context was a `RAISE` statement counted as a rejection, even one in its arguments.

**Fix.** PL/pgSQL cannot tell the two apart, but a client is told the routine that reported an error. So the first such error of each statement and SQLSTATE goes to the connector, which repeats the step with the answer.

**Tests.** `sql_15_logging_raise_refuses.py`.

**Cost and limits.** A step is repeated once for each kind of `RAISE` with its own SQLSTATE, in each session.
