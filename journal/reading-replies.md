# Reading a tool's reply

## The problem

A review sent the first release replies that real gateways send. A sign-in page, gzip, Latin-1 and JSON that was cut off all became a string, and
`body.?firing.orValue(0)` then gave 0. A `text/plain` version number `1.10` became `1.1`. Each gave a wrong value with no error, and a write could leave on it.
The cause was one rule: whatever did not parse as JSON was a string, and whatever did was JSON.

## What a body is

| Option | Why it was, or was not, chosen |
| --- | --- |
| Trust Content-Type | Go's servers label JSON `text/plain`, and Flask labels it `text/html`. Too many working tools would fail. |
| Only make selecting a field of text an error | It is needed, and the language now does it. But `size(body)` and `body.contains(...)` would still read a sign-in page as an answer. |
| Refuse everything that is not JSON or `text/plain` | It breaks tools that read XML or NDJSON with `output`, as the first release's docs allowed, and webhooks that answer a bare `ok` as `text/html`. |
| Refuse only what is known to be no answer (chosen) | That is a page with a 2xx, JSON that ends inside a value, and bytes that cannot be decoded. A tool that reads pages on purpose must now say `replies: text`. |

To tell cut-off JSON from a log that starts with `[INFO]`, the text is fed to Jackson's non-blocking parser. Cut-off JSON is the only text on which it asks for more
while inside a value. Cut-off JSON under `text/plain` stays text, as the contract says, and selecting a field of it fails.

A body that cannot be used fails an expression before it runs, if the status is a 2xx. Otherwise an `||` could swallow the error.

## Compression

Netty has a decompressor, and was the first idea. Its source shows that it ends a stream which is cut short without an error, and it runs on the
thread that sends heartbeats. The JDK's `GZIPInputStream` checks the length and the checksum, and runs on another thread. Workers ask for `identity`, since
a server that compresses an event stream may hold its events back.

## An early success

The request counts as sent when the kernel has taken it, and a loopback socket takes megabytes. So a check of the write's future alone would pass a body of 1 MiB
that the tool had never read. A write over 64 KiB now gets a small send buffer. What the two kernels hold, a few hundred KiB, still cannot be seen from here.
The price is that such a write moves about 128 KiB in each round trip.

## Large replies

700 real pods are 4.7 MB, and `output` may keep only a few names. Streaming the expression over the reply would need a second evaluator, so the reply is held whole, up to
32 MiB. Three things bound the heap:

- Bodies draw on a tenth of the heap from their first 64 KiB on. When that is spent, they wait in their sockets. Failing and retrying them was the other option, and
  would ask a struggling server for the same megabytes again.
- Large replies are parsed on one thread, since a tree takes many times the size of its text.
- An expression may read a million values of one. Size alone is no bound: `[{},{},...]` has a value in every three bytes.

The first design let one reply in the whole worker go on when the room was full. If that one had stalled, so had every tool's replies over 64 KiB. Now each tool's
address has such a lane up to 4 MiB, and only larger replies share one.

The first test of this passed with the bound taken out: its workers had 4 GiB, more than all its replies. It now gives two workers 1 GiB each, and holds back the
last byte of 100 replies of 28 MB. Without the bound, they run out of heap.

## Pages

A list with more pages than `max` fails. Returning the first pages would be a wrong value of the same kind as those above. A check that refused the same
request twice in a row was written and taken out, since a scroll cursor can stay the same from page to page.
