# clients-15, clients-33, plain-3, plain-9: smaller faults of the Python client, and two of its neighbours

The independent review of the clients found clients-15, a test of its fix clients-33, and the check of plain use the others.

| entry | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| clients-15 | A gateway that once reported the nonce 2^64 - 2 disabled the account for good. | The next nonce was always above the greatest used one. | A ledger suggests only nonces below 2^62, and Python refuses others. | `no_nonce_leaves_an_account_without_a_next_one`, `python_lying_gateway.py nonce` |
| clients-15 | A byte a second kept `pay` waiting without end. | The timeout was for each read. | The deadline is checked for each part of a body. | `python_lying_gateway.py drip` |
| clients-33 | Interim responses without end did the same. | httpx reads headers without a deadline. | Each request runs on a thread, which its caller abandons at the deadline. | `python_endless_headers.py` |
| plain-3 | One ledger that was down stopped a shared client's other payments. | It asked for a nonce under the one lock, and had a pool of 100 connections. | It asks without the lock, and the pool has no limit. | `python_one_ledger_down.py` |
| plain-9 | `wait` raised `TimeoutError` in place of `NotYet`. | The last long poll was cut short, and its error won. | The last answer stands, and a poll is shorter than the patience. | `smaller.py wait` |
| plain-9 | The fuel hint made a contract's call back fail. | A receipt does not tell a reply from a call. | There is no hint if the contract sent anything. | `smaller.py fuel` |
| plain-9 | A retired nonce was called used. | Both had one code. | It is `invalid`. | `smaller.py nonce` |

**Cost.** A Python client may open more sockets, and starts a thread for each request. A call that is answered gets no fuel hint. No execution changes: the next nonce is only advice.
