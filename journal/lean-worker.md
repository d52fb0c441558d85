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

## The third pass

The aim was to save 55 µs of about 190. **About 30 were saved, and the search for ports is gone.** A worker still takes about twice its floor.

### The floor

One worker took 1,570 steps a second of `incident`, on a core of its own, with 3,900 calls open. These are µs a step from async-profiler, on a busy virtual machine, one run each.
A step is 1.05 reads and 0.22 writes. On loopback the kernel's time includes the tool's end of each packet.

| Part | Before | After | Floor |
| --- | --- | --- | --- |
| Kernel: a send, a receive and a poll for each call, the link, and waking | 46 | 49 | About that: it is one of each |
| Kernel: new connections | 25 | 17 | 17, while other writes need new ones |
| Netty and the JDK's sockets | 46 | 35 | |
| Our own code, in which no method has over 2.5 | 49 | 50 | About 15 with Netty's, by [the skeleton](where-the-time-goes.md#the-limit-of-the-cpu), which is an estimate |
| The collector | 20 | 7 | 0 |
| **Together** | **186** | **158** | **About 80** |

We take the rest for missed caches, since a call returns seconds later to dozens of objects, and its connection has dozens more. The machine has no counters to show that.

### Each change by itself

The machine's speed moved by a quarter within a minute. So one driver gave up to four builds the same calls at the same time, with `incident`'s mix, times and sizes, at 1,100 or 1,500 steps a second.
Figures are µs a step, in windows of 15 s from the 45th second on, without the compiler. Like builds differed by up to 7 in one window.

| Change | Commit | Without; with | Verdict |
| --- | --- | --- | --- |
| [Writes on used connections](tool-connections.md#writes-on-used-connections) | `5636e9d1` | 144, 129, 115, 131; 132, 124, 115, 128 | Kept: about 5 |
| `RequestText`, Netty's decoder alone, a timer for each connection, no promise for a known name, and one array for a small body | `5174dd18`, `baa609bc` | 143, 145, 146; 135, 139, 139 | Kept: about 7. The two were not timed apart. |
| Both rows together, in another run | | 156, 156, 148, 153; 141, 140, 132, 134 | About 16 |
| [A young generation that follows the load](worker-size.md#a-young-generation-that-stayed-small) | `01bdc4ef`, `170063da` | The collector: 21, 32, 17, 17; 7, 8, 7, 7 | Kept: 10 or more, and over 20 in the first 45 s |
| [The whole range of ports](tool-connections.md#the-search-for-a-port) | `df4c68ce` | A connection past the 14,116th: 650 to 875; 39 | Kept |
| No sets for a call without secrets, and no streams for its rules and target | `c5c73dbe` | 141, 138, 141; 139, 139, 148 | Reverted |
| A tick's reads flushed together, after all its orders are read. It was two lines. | | 139, 142, 140; 138, 156, 138 | No |
| BoringSSL on the links. It was one word in `NodeTls`. | | 150, 145, 148; 148, 146, 146 | No. The JDK's TLS adds only about 8. |

`CommonReply` stays out, since it is a second parser. `RareTimers` would keep each cancelled timer for the collector to copy.
Netty's own epoll was not tried again. As we recall its source, it reads all that a closed socket holds even while reading is paused, which would get round a reply's room.

### At the peak

`2cdf9170`, and the same with the kept changes alone, ran alternately on one 32-core machine: `forkline bench incident --modes speculative --rate 1700 --workers 12 --warmup 45 --measure 20 --seed 140611`.
That has five tool servers, so the search for ports can show. Each run checked 110,478 workflows, with no mismatch, and each had the same 134 doubts.

| Run | Workers, µs a step | All nodes | p50, s | p99, s | Requests retried | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, before | 215 | 779 | 29.80 | 54.36 | 206,399 | 1,111 |
| 1, after | 180 | 674 | 18.51 | 35.82 | 158,527 | 648 |
| 2, before | 198 | 705 | 12.80 | 24.53 | 67,935 | 332 |
| 2, after | 142 | 522 | 8.41 | 17.19 | 5,513 | 1 |
| 3, before | 415 | 929 | 10.25 | 20.50 | 29,221 | 55 |
| 3, after | 169 | 639 | 8.63 | 17.63 | 16,529 | 65 |

Only the third pair had a like host. Its 415 looks like the search for ports, but it was not profiled. In the other two the host was short of CPU, and more so for the older build, so they are void as comparisons.

### The links

They are not the next bottleneck. With ticks, a worker switched threads 0.06 times a step, and its link took about 10 µs to flush and 2 to decode. A lone coordinator's network thread took 25, of which 8 were sleeping and waking.
A call is one order and one report, a write has an acknowledgement too, and each tick's messages leave in one write. Nothing was changed. What is left there is the reply's bytes, and the length of a tick, which the wait bounds.
