# KB6. Early reads fill a server that has never been seen full (open)

- **Showed.** On real processes, 100 early reads of 1 s queued at an undeclared server with four threads. Another workflow's write, with a `timeout` of 10 s, went in doubt behind them. In `serial` mode it took 0.4 s.
  At a server that answers 503 instead, a read with `retry_for: 0s` failed if the 503 came before its node's first view of that server.
- **Cause.** Early reads pass the window until the server is seen full, and no write waits for them.
- **Why it is open.** Until then the server answers as a roomy one does, and each design that protects the write lengthens a cold start.
- **Test.** `EarlyReadsAtAServerTest.theyKeepNoWriteInAQueueForLongerThanItsTimeOut`, which is marked.

## Two histories that look alike

A hundred early reads leave for a new server. Two seconds later a write is due there, and none of them has been answered.

| | The server | Right |
| --- | --- | --- |
| One | Has room, and takes 4 s for each read. | Send the reads at once, and the write too. |
| The other | Has four threads, and takes 4 s for each read. The write would queue for 98 s. | Send four reads, or hold the write. |

The definitions are the same, and so is all that has crossed the wire. So whatever protects the write in the second history delays a read or the write in the first.
From the first replies on, the two can be told apart by likelihood. That can narrow the bug, but not end it, since a read may take all of its `timeout`.

## Designs tried

The figures are p50/p99 in seconds, at 49e82299, by [the same method](../extra-calls.md#at-a-server-that-declares-nothing), at servers that have room. The first two are means of seeds 7 and 8, and `storm` is seed 7.
Each design is a change of one to three lines, in `Guard` or `ServerGate`.

| Until the server is seen full | The marked test's write | `incident` | `remedy` | `storm`, limits declared |
| --- | --- | --- | --- | --- |
| **Early reads pass the window, and no write waits for them** | Queues too long | 12.4/24.9 | 11.9/32.1 | 21.8/44.0 |
| They keep to the window | Safe | 14.2/28.2 | 12.0/32.1 | 21.9/43.9 |
| Writes wait for them, as for guesses | Safe | 12.9/26.0 | 13.1/33.2 | 26.1/47.3 |
| The same, for 10 s at most | Safe, but not behind slower reads | 12.9/25.0 | 12.6/32.2 | 24.5/45.3 |

Each costs some workload 12% to 19% at the median. That is far less than the 1.3 to 3 times that were measured before waiting writes could leave on a streak of answers.
The slower reads of the last row are reasoned, not run.

- Not built: the window only beside a write whose `timeout` is shorter than the reads'. In the marked test both have the default, so it would change nothing there.
- Worth trying next: writes wait for early reads only at tools that declare no limit. That should spare `storm`, and leave 4% to 11% on the others.
- The read that fails before its node's first view is another matter. That view would tell the histories apart, so its failure could wait for it. That is untried.
