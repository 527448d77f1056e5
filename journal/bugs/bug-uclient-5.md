# uclient-5: a null option of `RAISE LOG` refused a good payment

**How it showed.** A trigger logged each credit `using detail = (select name ...)`, and that row was missing for three seconds. The payment was declined at once.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The fix of [sql-15](bug-sql-15.md) took every error of the routine `exec_stmt_raise` for a rejection. That routine has three errors of its own: a null option, a repeated option, and a bare `RAISE` outside a handler.

**Fix.** The connector knows those by their SQLSTATEs and the keyword `RAISE` in their messages. They hold the lane like any other error.

**Test.** `uclient_5_null_option_of_a_raise_refuses.py`.

**Cost.** A rejection with one of those SQLSTATEs and that keyword in its text refuses only after a minute.
