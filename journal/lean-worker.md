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

## What is left

The aim was 70 µs. **It is missed.** With the codec and ticks, the workers' threads take 182 to 194 µs on `incident`, from 339. On `triage-tls`, the last two changes took them from 634 to 447.
On `incident` 78 µs are the kernel's, which on loopback includes the tool's end, and about a third of that is the writes' new connections. The rest is spread thin.
A head that is encoded ahead could save up to 6 µs, and Netty's own epoll perhaps 10. Neither was built.
