# Connections to tools

A write that breaks after its first byte is in doubt, and a doubt costs a person's time. So the HTTP
client must say whether a byte left, must look at the deadline just before it does, and must not cause
breaks of its own.

## Which client

The JDK's client and Vert.x's both choose the connection and the moment of writing themselves. We use
Netty's HTTP codec with a small pool of our own. This was reasoned, not measured against them. The pool
is a stack for each origin, so its cost does not grow with the calls that are open: a read costs the
worker 62 µs of CPU with 3,000 open (method in [worker-size.md](worker-size.md)).

## Reuse

| Option for writes | Verdict |
| --- | --- |
| Reuse any idle connection | Not built. A server may close it as the write leaves. |
| Reuse one that was idle only briefly | Not built. Servers also close straight after a reply: when they shut down, or hold too many. |
| A new connection for each | Chosen. At 300 calls a second on loopback, a write took 1,067 µs of CPU and a read 527 (one 30 s run each, JIT included). |

Across a network, a new connection also costs its round trips. So when a leader expects a write, the
worker keeps one unused connection, and replaces it each second, before a server would time it out.
That gain is not measured. Writes say `Connection: close` and let the tool close first, so that the
worker's ports are not held in `TIME_WAIT`.

## MCP

The Java SDK's HTTP transport sends through the JDK's client, and reports most statuses only as the
text of an exception. It could not keep the promises above. We use the SDK's client, handshake and
types over our own transport. Each call has its own session: two more round trips, but no session can
expire under a write, and no state is shared between namespaces. Reusing sessions for reads is the
obvious next step if those round trips matter.

A write that answers `isError` is unknown, not failed. The tool ran, and MCP does not say that an error
means no effect. A tool's `outcome` expression can say so.
