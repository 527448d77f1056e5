# Behind a plain reverse proxy, a statement that was cut short looked whole

**How it showed.** An archive or the gateway died during a download of `statement.csv` through nginx. `curl --fail` exited with 0, and had 1,000 of 200,000 rows, ending at a whole line. The checks of the clients, of a bank engineer's work and of outside contracts found it. The last also saw eight readers that stopped reading keep every later download out.

**Cause.** Only the last chunk of HTTP/1.1 marked the end. nginx asks in HTTP/1.0, where a closed connection is the regular end. And the body held its permit for as long as its reader liked.

**Fix.** The gateway gathers the file, and sends it with `Content-Length`, which every hop passes on. A failure is then an ordinary problem. A task hands the file out page by page, holds the permit, and gives up on a reader who takes nothing for a minute. A file of over 32 MiB or 20 s goes on in chunks. HTTP/1.0 is refused such a file, with the setting to change.

| rejected | why |
| --- | --- |
| Refuse HTTP/1.0 for every file | No CSV would pass a default nginx, not even the explorer's. |
| A last line that counts the rows | It breaks today's readers, and a spreadsheet checks nothing. |
| Reset the connection on a failure | It does not cover the gateway's own death. |
| Spool any size to disk | Private rows would lie in a temporary folder, and a large file outlasts the request's deadline and the proxy's. |
| Send a gathered file in one piece, and free the permit | This was the first fix. Ten steady readers of 30 MB passed the bound on unsent answers, and two were cut off. The second reading of the fix found that. |
| Refuse every large file | Those arrive safely over HTTP/1.1 today. |

**Cost.** The first byte waits for the file, up to 20 s, and a download may hold 32 MiB. A chunked file can still be cut unnoticed if a later hop, between a proxy and its own client, speaks HTTP/1.0.

**Test.** `answers/cut_download.py` stalls the archive's answers halfway, behind a real nginx. The unit tests of `http/download.rs` have the large, the slow and the stalled file.
