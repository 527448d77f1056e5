# database-53: more forms of `(f()).*` sent twice

**How it showed.** With an owner's function that makes its own key, an expansion committed two payments if it had a comment, a cast or `case` before its last parenthesis, or a dollar quote with a tag that is not ASCII. So did one in the body of an SQL function, in a prepared statement, or in a cursor.

**Who found it.** A tester of the clients.

**Cause.** The search ended early unless the raw text had `)).*`, and it read only the client's statement and the call stack.

**Fix.** Every text that may have `).*` is searched, after its comments are removed. So are the bodies of the SQL functions on the stack, and the prepared statements and cursors that the client's statement names.

**Test.** `database/expansion_in_other_forms.py`.

**Cost.** Each send of a batch, after the first, also looks through the owner's SQL functions. In single runs on a loaded machine, a batch of 1,000 took 0.63 s where it had taken 0.30 s, and 4.4 to 5.0 s beside 3,000 SQL functions.
A correct batch now fails beside these forms too, if they expand another of the owner's functions.

**Still open.** `send` cannot see the text of a view, of a `BEGIN ATOMIC` body, or of the query of a PL/pgSQL loop or cursor. Searching every open cursor would fail correct loops. `the_query_of_a_loop_hides_no_expansion` is expected to fail.

A tester of this fix found that it also fails a correct batch that only names an SQL function, or a namesake of one, whose body has such an expansion (database-60). The transaction rolls back, and `select * from` in that body mends it.
We kept the fix, because it prevents double payments. `database/expansion_in_a_look_up.py` is expected to fail.
