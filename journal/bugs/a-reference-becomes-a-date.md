# A spreadsheet turns the reference "March 2027" into a date (open)

**Found by** the check of outside contracts at `42474383`, with Gnumeric. Its id is outside-17.

**How it showed.** "March 2027", "Dec-27" and "Jan 5" became dates, and "TRUE" a truth value.

**Cause.** `text_cell` trusts whatever begins with a letter.

**Fix to try.** Give every reference the apostrophe. That changes every CSV that a program reads.

**Test.** None is in the project.
