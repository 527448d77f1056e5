# Unread frames of one byte were charged a 22nd of what they held (power-11)

**How it showed.** An attempt to break the fix of users-1 stalled a `Submit` stream and sent frames of one byte. 36 MiB of traffic grew a replica by 778 MiB.

**Cause.** Incoming bytes were charged by their size on the socket, and released by estimates. `h2` keeps each unread frame in an entry of over 200 bytes, with a slice of its read buffer.
One estimate was also too high, so that empty calls could cancel the charge of an unfinished message.

**Fix.** The server follows the frame headers on the socket. It charges each unread frame's bytes, the most entries that the connection has ever needed, and for the public the read buffers that
the frames may keep. An unfinished message is charged to its own call. No release rests on an estimate.

**Tests.** `an_unread_frame_is_charged_for_its_entry_and_its_buffer_and_a_read_one_for_nothing`, and `testing/regressions/power/tiny_frames.py`.

**Cost.** The charge for buffers is an upper bound, so a public connection with a stalled stream beside a busy one is evicted sooner. For that reason a listed key is not charged for buffers, and a hostile one can
still hold more than its allowance, at the price of sending as many bytes. The parser's time is not measured.
