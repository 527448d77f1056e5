# postgres-6 and database-12: one key that was not UTF-8 made every dump lose all sends

**How it showed.** An application made invalid text from an error's message, and used it as a key. A dump's restore then left `sends` empty, and the agent dropped the queued sends without a word. As a sender's address, such text stopped the agent for good. In a dump that was restored as LATIN1, one payment with a euro sign blocked its lane.

**Who found it.** An independent review of the PostgreSQL ledger, and a check of databases from outside.

**Cause.** `send` checked only lengths, and a step's result skipped a send that had no row.

**Fix.** `send` validates the key and the sender, and a refusal's text is validated before it is stored. A taken or returned send that has no row is an error. The upgrade replaces invalid text that is already stored, and `open` checks a copy's encoding.

**Tests.** `an_application_cannot_make_a_dump_lose_the_sends_of_the_others`, `an_application_cannot_make_the_sends_unreadable_for_the_others`, `a_sender_address_that_is_not_utf8_does_not_stop_the_agent_for_good`, `an_error_whose_text_is_not_utf8_leaves_a_row_that_can_be_read` and `a_send_that_a_copy_lacks_is_an_error_and_stays_in_the_queue`. `testing/regressions/database/latin1_copy.py` shows the encoding.

**Cost.** The upgrade reads all sends and effects once. Not measured.
