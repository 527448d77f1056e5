# A common reader of the stream lost receipts when it reconnected

**How it showed.** npm's `eventsource` 4.1.1 read a quiet lane without `from`, and its gateway restarted. It never got the receipt of a payment from that time. A stream that it opened while the destination was down ended for good. The check of outside contracts found both.

**Cause.** The stream began with an id without data, which that library ignores. And an `EventSource` must give up at any status but 200.

**Fix.** A request that has no cursor of its own first gets a `cursor` event with data. One that has a cursor reconnects with it anyway, and gets what it got before, so earlier Python clients go on working. With `Accept: text/event-stream`, every 503 of the route becomes an answer of 200 with `retry` and one `problem` event. An empty `Last-Event-ID` counts as none.

**Cost.** A reader that gives no `from`, and takes all data for a receipt whatever its event, must skip `cursor`. A proxy's own 502 still ends an `EventSource`.

**Test.** `answers/event_source.py`, with a reader that has that library's rule, behind nginx.
