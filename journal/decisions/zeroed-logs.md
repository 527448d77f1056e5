# A validator's log that was zeroed

At `68bfe55` unused space in the log was zeros. A log that was zeroed after its first KiB was therefore a new log, byte for byte, and one that was zeroed from any
later point was an earlier state of itself. We added that case to `a_needed_validator_reports_a_zeroed_or_random_log_and_rejoins_but_stops_at_a_newer_one`,
and it failed in a checkout of that commit.

| option, of which only the last was built | |
| --- | --- |
| keep the newest record's number near the header | A second page in every sync, and it must lag by one record. |
| a copy of the header at the end of the file | Misses a hole in the middle. |
| refuse a sector of zeros | A source chooses the roots in a record, and so could make one. Misses other garbage. |
| **the last four bytes of every sector are a fixed mark** | No further write. A torn write cannot remove a mark, since it writes the same bytes. |

A sector without its mark is logged and counted, and a copy of the file is kept. The validator goes on with the records that are intact: forgetting
them all because an unused sector was damaged would be worse. A flipped bit in the newest record, or a whole older copy of the file, is still not noticed.
The format's version is now 2, and `size` rose by 31.
