# A stranger could abort a node, or pin gigabytes in a replica or a gateway (users-1, users-3, clients-11)

**How it showed.** An independent review of what strangers can send aborted a replica and an agent with 9 MiB of traffic: each call announced 16 MiB and sent nothing.
It also pinned 16 MiB with each delivery of 7 bytes, by padding its request. A review of the clients pinned 6 MB in a gateway with each answer that it did not read.

**Cause.** Memory was charged by the bytes on the wire, and not by what was held. tonic reserves a message's announced length. A call cost nothing until it had a reply.
A decoded field was a slice of its whole request. The gateway's permits ended when its handler returned.

**Fix.**
- A request's body gives tonic only whole messages, so an announcement reserves nothing. Charging the announced length was the alternative, and would have let five bytes evict an honest upload.
- A call is charged from its headers until its request, its handler, its reply and every frame of that are gone. Before, a unary request was free while its handler ran, and a
  reply that was read up to its last byte was held in full and charged for one byte.
- The codec copies each field, in servers and clients alike.
- The gateway is served with the same accounting and eviction as a node's public, within 256 MiB and 65,536 connections. Refusing large answers when a budget is full would have let slow readers deny them to everybody.

**Tests.** The unit tests of `serve/meter.rs` and `serve/http1.rs`, `public_memory`, and in `testing/regressions`, `users/unfinished-calls.py` and `clients/gateway_memory.py`.

**Cost.** Every gRPC payload is copied once more, and a request that spans frames twice. Not measured. A request above its method's limit is refused once it has arrived, and no longer at its prefix.
A gateway's request may have 16 KiB of headers. What a gateway's handlers hold while they work is still bounded by the count of its bulkheads, and not by bytes.
