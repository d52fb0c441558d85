# A leaner worker

## The problem

A worker took about 300 µs for each step of `incident`, whose tools are plain. A tool with TLS, a secret or an `output` also changed threads twice each way, and each value of its reply was searched for a dozen spellings of each secret.

## Changes

The figures are µs a step in profiles of separate runs, with `incident` at 400 a second or `triage-tls` at 60.

| Change | What keeps it right | Gain |
| --- | --- | --- |
| `CommonJson` recognises usual JSON in one scan, eight bytes at a time. | It only ever accepts. All else goes to the parser, and a test holds it to the parser on 300,000 damaged texts. | 18 to 4, with a stream taken out of `Payload` |
| A reply is searched value by value only if a skim finds a secret's longest run of letters, or an escape that could hide a letter. | A test compares both ways on escaped secrets. | The skim takes 9. The search was not profiled. |
| A request and its reply are worked out on the worker's thread, under a `WorkRation`. If that runs out, the work is done again aside. | That work has no effect. Building a TLS context, or reading a secret from a file system that may hang, spends the whole ration. | Not measured alone |
| A secret's file is read again only if its inode, time or size has changed, or after a second. | A file that changed in the last 3 s is always read. A change in place that keeps both size and time shows within a second. | 45 to 21 |
| BoringSSL shakes hands. | See below. | About 310 to 110 |

## Handshakes

We expected threads to be the cost of TLS. It was the handshake: [each write takes a new connection](tool-connections.md), and the JDK makes two key shares, an agreement and a check of a signature, all in Java.

| Option | Verdict |
| --- | --- |
| Offer one key share | The JDK sends one for each family that it offers, so servers with only P-256 would be lost. |
| A native provider under the JDK's TLS | Not tried. It would leave the JDK's own work, about a third. |
| BoringSSL for all | It has no DHE or renegotiation, and takes fewer kinds of key, so tools that work would stop. |
| BoringSSL for TLS 1.3 with no client certificate, and else the JDK | Chosen. No byte of a request has left when a handshake fails, so the call starts again at once, and that server gets the JDK for ten minutes. |

## What was left

The aim was 70 µs. **It is missed.** With the codec and ticks, the workers' threads take 182 to 194 µs on `incident`, from 339. On `triage-tls`, the last two changes took them from 634 to 447.
On `incident` 78 µs are the kernel's, which on loopback includes the tool's end, and about a third of that is the writes' new connections. The rest is spread thin.
A head that is encoded ahead could save up to 6 µs, and Netty's own epoll perhaps 10. Both were tried next.

## The second pass

A profile of the workers' threads gave 209 µs a step: 76 in the kernel, about 55 in Netty and the JDK's sockets, and the rest in our own layers, none over 10.
The same code makes a call in about 60 µs when it is hot. So most of the cost is missed caches, and the kernel's part alone is above the aim.

Each comparison ran in one cluster at 400 workflows a second, whose three workers differed. The machine's speed moved by a quarter between windows, so nothing else could be compared.

| Change | The worker's thread, µs a step, in two windows | Verdict |
| --- | --- | --- |
| [Three busy workers in place of six](filling-workers.md#one-order-for-all) | 192 to 147 and 141, in separate runs | Kept |
| `RequestText`, `CommonReply`, `SharedReadBuffer` and `RareTimers` | 147 and 141 to 135 and 127. The new worker also had 40% more calls, which flatters it. | Kept |
| Huge pages | 135 and 120 to 123 and 109. An idle worker grows from 87 to 93 MiB. | Kept |
| Netty's own epoll, `4c05c009` | 135 and 127 to about 131 and 123 | No. It needs a library for each platform. |
| Compiling four times sooner, at 25 workflows a second | With the compiler, 653 and 561 to 530 and 527, for 9 MiB more | No. Hundreds of cold workers would compile more, which we did not measure. |
| A young generation of half the heap | 123 and 109 to 123 and 109, with the same time in the collector | No |

The four changes of the second row were not timed apart. By the profiles, writing a request fell from 6.6 to 2.2, reading a reply's bytes and head from about 22 to 11, and timers from about 2 to under 1.
`CommonReply` only ever accepts, as `CommonJson` does, and a test holds it to Netty's decoder on 50,000 damaged replies.

**The aim of 70 is still missed.** Nearly half of what is left is the kernel's, and a quarter of it all is the writes' new connections.

| Idea | Why not |
| --- | --- |
| Writes on used connections | A close that crosses one puts it in doubt. |
| HTTP/2 to tools | Reasoned only. It would share system calls among a tick's reads, but Netty's codec costs our own API about as much as that saves. |
| Sockets without Netty | Reasoned only. It would serve plain HTTP alone, and real tools have TLS. |

### Why `triage-tls` did not catch up

Five of six runs from cold never caught up, on 467f7b0b too. The rig's tool server shook hands in Java on one thread. In a run at 150 workflows a second that did catch up, that thread took 17.5 s of CPU in the first 34, and 68 workflows ended in the first 15 s.
With a thread for each core, four runs of four at that rate caught up, with no mismatch. We did not see a collapse again, with either server, so the cause is inferred.

By reading, the worker would prolong such a collapse at a real tool. It has no cap on the handshakes that it has open, and one that times out is thrown away and begun again.
A cap was not built: reads that wait for a turn have their time-outs stopped, so a host that never answers would hold them without end. A tool's `max_concurrency` bounds its handshakes.

Handshakes are about 100 of a worker's 355 µs a step there. Looking for secrets in replies takes 9, and looking at their files 11.
