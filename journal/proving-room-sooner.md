# Why guesses return slowly, and what it would cost to hurry them

**Problem.** A minute after a cold start, scouts gained 1.17 where they had gained 1.44, and they fell to about 1.1 when the load doubled. At the peak, the merged build [made fewer guesses for longer](cost-of-the-merge.md). These had two causes. One is mended, and the other is a price that we chose to pay.

## Writes that wait for proof

In a trace of `aftermath` from 30 to 130 s, the window refused almost no guess. Between two fifths and nine tenths of them were refused because a write was waiting.
A write [waits](bugs/KN6.md) above the load that its server has proved, and stops all guesses meanwhile. So the load passes the proof only by chance, and the proof grows by about 5% in 10 s. Scouts need 1.8 times the calls, which takes two minutes.
This needs writes on the same host and port as the reads, as in all the benchmarks.

### Method

The gains are from `forkline lab aftermath --coordinators 2 --set rate=10 --set warmup=60 --set measure=40`, against the serial run, and the waits from the first 75 s of `incident` at 12 a second. Each has seeds 1 and 2.
The harm is from `lab sweep --runs 120 --seed 95001`, changed to 160 s and to draw only servers that take a write and drop calls or answer 503. `parallel` had 141 writes in doubt there. Commit b5476e38 has the designs, behind `x.step`, `x.stop`, `x.pace` and `x.paced`.

| Until the server has been seen full | `aftermath` | `incident`, p50 in s | Doubts | Runs with a p99 over 1.3 times `parallel`'s |
| --- | --- | --- | --- | --- |
| **As it is** | 1.17, 1.08 | 10.7, 10.5 | 149 | 2 |
| Guesses may pass the proof by a quarter, and not a tenth | 1.17, 1.21 | 10.6, 10.3 | 168 | 3 |
| Writes that have waited leave all at once | 1.13, 1.12 | 10.7, 10.4 | | |
| Guesses go on while those leave one by one | 1.11, 1.14 | 17.3, 10.6 | | |
| Guesses go on for 30 s while any write waits | 0.92, 0.91 | 32.7, 23.3 | | |
| They go on unless it is behind early reads, and writes leave at once | 1.33, 1.39 | 10.6, 10.4 | 201 | 8 |
| That, and a quarter | 1.45, 1.41 | 10.5, 10.3 | 272 | 9 |

The last two rows' gains and harm are with a bound of 5 s on that wait, except for the sixth row's gains, which had 10 s. The last row's harm includes [the idle discount](idle-tools.md), which by itself had 145 doubts.

The last row gives all the gain back, and nearly doubles the doubts. Most of those came in a burst at the very start, at a server that drops calls, which until its first time-out answers as a roomy one does.
A write in doubt waits for a person, so we kept the slow proof, and `LabTest`'s bound after 60 s stays at 1.16.

We first took the cap of a tenth for the cause. It is hardly ever reached.

## A bend that nothing could refute

From cold at 1,700 workflows a second, two of six roomy servers showed a bend at about their serial load, and took almost no guess for 210 s. [`BendTrial`](bugs/slow-start-taken-for-a-limit.md) lets calls just past a bend refute it. But for two minutes after any overdue call has failed, a bend counts as a brim, which no guess passes, and among thousands of calls a second some such call always fails. That also made the server count as full for early reads and writes.

The mark now ends once 5,000 answers have followed, unless a quarter of the latest overdue calls have failed. A small server gets fewer answers than that in two minutes, and a large one that really drops calls loses many at once. An earlier try ended the mark after ten late answers, and put a write in doubt.

This cause was found by reading, and from the saved views. `DroppedCallsTest` has the rule, but **no run at the peak has shown that it was the only one**.
