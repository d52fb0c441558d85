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
| Writes in doubt | Left alone, and audited at the end. | Resolved by the benchmark: its own `resolve` calls would then be part of what it checks. |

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
