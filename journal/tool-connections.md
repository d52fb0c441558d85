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

## Writes on used connections

A new connection cost a worker about 200 µs, a good deal more than a read. If a tool deduplicates, a close that crosses a write costs only a resend. But it is not free even there:
once one attempt is unknown, the write can no longer fail, so a later refusal or a cancel ends in a doubt.

| Option | Verdict |
| --- | --- |
| Any idle connection | No. A server's time-out for idle connections would cross writes now and then. |
| Send again at once on a new one, as browsers do | No. One attempt would leave twice, behind its leader's back. |
| Only one that was answered in the last second, at a server that has dropped none so soon for 10 s | Chosen. It [saves about 5 µs a step](lean-worker.md#each-change-by-itself) of `incident`, where two writes in five deduplicate, and with TLS a handshake for each. |

A resend takes a new one, and so does a write that [could not be resent after a time-out](bugs/MC2.md). A write's connection goes back only once the write has succeeded, since until then it must be able to cut it.
The rule for whether a byte has left is unchanged: a break on a used connection is unknown.

What is left: a server that shuts down can close a connection just as a write takes it. That write is resent, and is in doubt if the tool then refuses it.

## The search for a port

[Past 14,116 connections to one address](where-the-time-goes.md#workers-that-took-16-times-the-cpu), Linux walks half of its ports for each new one. A script dialled one listener 17,000 times.

| Option | µs a connection: up to 14,000; past that | Verdict |
| --- | --- | --- |
| As it was | 30 to 41; 654 to 875 | |
| Set `IP_LOCAL_PORT_RANGE` to all ports, with which Linux 6.8 takes odd and even ones alike | 33 to 40; 38 to 40 | Chosen. Java has no name for it, so it needs the socket's file, and `--add-exports`. |
| Bind to a port first | | Reasoned only. That port is then lost to every other address. |
| Keep fewer idle connections | | Chosen too, but not timed. It only puts the wall off. |

One worker under a steady load kept just 7% more connections than it had calls. So the surplus comes when calls move to other workers. To close it sooner would have bursts dial and shake hands again,
and an ordinary close holds the port for a minute, longer than keeping it would. So both measures begin only once the machine has a quarter as many sockets as ports, and the surplus is reset.

## A tool that runs out of files

A cold `incident` cluster had 392 doubts where the tools lost 64 replies. We starved one, lowered the tool server's file limit, and counted its sockets every 3 s.

1. A cluster that catches up really has several times its usual calls open. Some of the rise came late and fast, which we take for guessing coming back on for every waiting workflow.
2. The tool runs out of files. Its kernel still completes connections, up to 4,097 of them, and they wait unread.
3. Reads reuse their connections, or keep them idle for 15 s, so few files come free. At one moment the tool had 8,272 idle connections of 8,909 files, with that queue full.
4. Every write takes a new connection. It is sent into the queue, times out, and is in doubt.

So the rule that protects a write from a closing connection put it behind every read. The runs below had 4 cores for everything, seed 952, a tenth of peak, 150 s of arrivals
and 9,000 files. Other work loaded the machine unevenly, so the waits say little. The tools lost 30 to 32 replies in each.

| Option | Doubts | p50, s |
| --- | --- | --- |
| None, at `c2e2663` | 1,822 | 34 |
| Keep no idle connection while any write has waited 7.5 s, and close them normally. Not committed. | 475 | 122 |
| That, and close all but 8 after 1 s idle. Not committed. | 116 | 39 |
| **Keep none while a write has waited 3 s and no later connection has been answered; reset them** (`c3906e4`) | 40, 31 | 27, 21 |
| That, and close all but 8 after 1 s idle (`2534d31`) | 31, 313 | 13, 70 |

The first try also fires for a write that is merely slow, and each close holds a port for a minute. Tools accept in order, so a reply on a later connection tells slow from stuck.
The short idle time showed no gain through the noise, and makes a healthy worker dial more, so we took it out. We only reasoned about three more.
Sending writes on used connections brings back the race above. Holding writes back while one is stuck delays pages to a tool that is only slow. No default cap on connections suits every tool.

With enough CPU, and a tool that is simply too small, the result is clear:

| Load | Files | Replies lost, before; after | Doubts before | After | p50 before; after, s |
| --- | --- | --- | --- | --- | --- |
| 3% of peak for 90 s, seed 1 | 1,600 | 5; 4 | 1,352 | 4 | 63; 48 |
| The same, seed 2 | 1,600 | 16; 13 | 1,558 | 13 | 58; 46 |
| 10% for 30 s, seed 3 | 1,200 | 8; 8 | 1,265 | 10 | 147; 152 |

It is no cure for any overload. On 2 cores with 1,500 files, the old worker had 7,714 and 8,149 doubts. The new one had 838 open when we stopped it after 600 s, but **8,279 workflows were
still live**, where the old runs had reported by then. A workflow in doubt makes no more calls, which explains part of that; dialling for every read on full cores may be the rest.

The first run again, cold on 8 cores with 20,000 files, had 57 doubts for 57 lost replies, and all 50,118 workflows were right. It held at most 8,860 files, so it did not test the change.

The first step is untouched: the tool still runs out of files. The guard could take failed connections for a sign of a full tool, as it does a 429.

## MCP

The Java SDK's HTTP transport sends through the JDK's client, and reports most statuses only as the
text of an exception. It could not keep the promises above. We use the SDK's client, handshake and
types over our own transport. Each call has its own session: two more round trips, but no session can
expire under a write, and no state is shared between namespaces. Reusing sessions for reads is the
obvious next step if those round trips matter.

A write that answers `isError` is unknown, not failed. The tool ran, and MCP does not say that an error
means no effect. A tool's `outcome` expression can say so.
