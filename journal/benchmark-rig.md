# A benchmark rig that does not limit what it measures

The rig has to hold 40,000 workflows, check every one, and add so little delay that a 100 ms goal for the p99 gap
between steps means something. A process may open 20,000 files, and one tool alone has about 18,000 calls open at peak.

## Choices

These were reasoned about, not measured against each other.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Several tool servers | One namespace for each server, with arrivals dealt over them. | One server for each tool: `logs` alone nearly fills a process, and a check would need to know of a `scale` made in another. The price is that a run at peak has five predictors and five sets of limits instead of one. |
| Drift and outages | By the arrival time in the workflow's id. | By the tool's clock: answers would depend on the mode's speed, and no oracle could compute them. The price is that a fall in accuracy reaches the tools over one workflow's lifetime, not at one instant. |
| The tools' record | Taken and audited as each workflow ends, with a last sweep for late calls. | Kept until the end: ten minutes at peak are over ten million calls. |
| Writes in doubt | Left alone, and audited once settled or at the end. | Resolved by the benchmark: its own `resolve` calls would then be part of what it checks. |

## What the rig can carry

Against a serial stand-in for the cluster, on a 32-core machine that other builds were using, one run each:

| Load | Generator | Tool servers | Generator lag, p99 | Result |
| --- | --- | --- | --- | --- |
| `chain` at peak: 40,119 live, 19,544 steps/s, tools called over HTTP/2 | 2.4 cores | 5 processes, about 2.3 cores | 4.1 ms | Mean wait 1.001 times the tools' own sum; 84,835 workflows checked. |
| `overhead` at 15,202 steps/s, tools called over HTTP/1.1 | 1.5 cores | 2 processes | 0.4 ms | Gap p50 0.4 ms, p99 1.8 ms. |

The first `overhead` run showed a gap of 153 ms at p50 and 447 ms at p99, which looked like a slow tool server. It was
the stand-in: with its one HTTP client split into 48 and its collector changed to ZGC, the unchanged tool servers gave
the figures above. We did not separate the two changes.

## Freezing `incident`

As first written, its reads were 82.7% predictable on average, against a target of 80%. A test caught that, and eleven
sets of odds were lowered before the file was first committed and before any predictor had run on it.

## Mismatches that were the rig's

A cold `incident` run had 516 mismatches and 258 unchecked workflows, and its messages were lost ([overhead.md](overhead.md#waits)).
We ran its seed again with every message printed, on fewer cores, and with fewer files for the tool server.

| Build | Cores | Tool's files | Failed requests for a record | Of those, with a second mismatch |
| --- | --- | --- | --- | --- |
| `23de4c1`, six runs | 4 | 5,000 to 20,000 | 0 | |
| `c2e2663`, two runs, one with the generator paused three times | 4 | 9,000; 6,000 | 0 | |
| `23de4c1` | 2 | 1,500 | 59 | 59 |
| `c2e2663` | 2 | 1,500 | 395 | 392 |

Our first guess, that a tool server out of files is enough, was wrong: six of the first eight runs ran out, and passed. The request must also need a **new**
connection. It then fails after 10 s, and the workflow's own writes later turn up as "a write that no audited step accounts for".
The rig's client and a tool server, with no cluster, show when it needs one:

| Requests at once | Tool server | Failed before | After `27f1f22` |
| --- | --- | --- | --- |
| 900 | Out of files | 0 | |
| 1,258, so past the 1,000 of one connection | Has files | 0 | |
| 1,258 | Out of files | 127 | 0 |
| 258, after 65 s with none, which closes the connection | Out of files | 258 | 0 |

No message in any of these runs showed a wrong output, argument or order, or a doubled write. So we take the 516 for the rig's, by their pattern.

There is now one control connection, which stays open. A record is kept until its receipt comes, so a failed request is made again. That costs one more request for each
workflow; we did not measure what it takes from the `overhead` test. A port of its own for control would still need a file, and a longer time-out would still lose a record with its reply.
With the new rig and the old worker, the 2-core run had no unchecked workflow. On 4 cores with 1,200 files and 70 s of patience, the old rig failed to get 6,457 records, and the new one got them all.

The 2-core runs fail either way, since most workflows outlast the 300 s of patience that we gave them. They showed one more false message. Such a workflow is audited while
it runs, and in about 290 a write that was not yet committed was called one "that the serial run does not make". The audit said so of any such write, without looking at it. It now compares
it with the serial run (`90f811b`). We could not judge those 290 again; none of the 6,560 slow workflows of the 4-core run had such a message. Writes that such a workflow makes later still count as a second mismatch.

## Doubts whose history was gone

Doubts were audited last, and the first 410 ended all the last checks ([scale.md](scale.md#10-an-hour-at-peak)).

| Option | Verdict |
| --- | --- |
| Skip a 410, and go on | Not enough: the workflow is never audited. It is the fallback, and fails the run as `UNCHECKED`. |
| Follow each doubt's event stream | Not built. Thousands of open streams would be part of what is measured. |
| Ask again after 1, 2, 4 s and so on, up to every 30 s | Chosen. A cluster keeps history for a minute at least. 7,500 open doubts cost 250 requests a second. |

Both rigs ran for 140 s against one cluster with a `disk_budget` of 1 MiB, and one worker was paused for 6 s. The old one stopped at a 410, with 4,210 of 4,216 checked.
The new one checked all 4,216, of which 8 had been in doubt.

## What the rig costs

At 4,000 steps a second of `incident`, the generator and two tool servers took 336 µs a step, of which 135 were in the kernel. A profile of that run, in µs a step:

| Where | Cost | Done |
| --- | --- | --- |
| Tools: writing replies to sockets, and waiting for events | 66 | Nothing. It falls as a loop gets busier. |
| Tools: escaping each reply's padding, and a stamp that only some workloads use | 26 | The padding is copied already escaped, and the stamp is made only if it is used. |
| Both: two requests for each workflow's record | About half of the generator's requests, and 15 at the tools | Those who ask within 0.1 s share two requests. |
| Generator: the oracle and the audit | 24 | Nothing |
| Generator: parsing the final state | 11 | Nothing |

What these changes save has not been measured.
