# What a step costs

The goal was 15,000 steps a second on 10 cores, at 0.37 ms of CPU each, with a p99 gap under 100 ms and 20 KB for each live workflow.
It took two rounds. The first carried 7,200 steps a second at about 0.6 ms. The second reached the rate, the gap and the CPU, but **not the memory**.
The test is `bench overhead`, with three workers, and everything pinned to 10 virtual cores.

## The first round

The JVMs started cold, at the full rate.

### The first profile

async-profiler, 7,300 steps a second, 12 s, on a crowded machine. The coordinators took 0.64 ms a step and the workers 0.08.

| Coordinators' threads | Share |
| --- | --- |
| The JIT compiler, still busy half a minute in | 22% |
| Leaders | 19% |
| Raft: sending, logging, fsync | 18% |
| Applying batches to RocksDB | 14% |
| Garbage collection | 9% |
| The API | 8% |
| Links | 6% |

Across those threads, the codec was 9% and the planner 7%. The profile is flat: no one fix could halve it.

### Bottlenecks, in the order met

1. **A packet for each message.** A link that carries over 500 messages a second now gathers them for 4 ms. That raised the median gap
   from 1.7 to 5 ms. We expected it to help the workers most, and their CPU did not fall (0.10 to 0.11 ms before, 0.11 to 0.12 after).
   The second round measured it alone.
2. **The compiler.** With less inlining it took 41 µs a step instead of 96 (one run each, both overloaded, with different heap limits).
   With C1 alone it took nothing, but leaders took 160 µs, against 132 beside it.
3. **A busy worker's full collections** came every 10 s and took 150 to 240 ms. `HeapKeeper` now rests for 200 times its last pause. Our first try,
   500 times, let a worker grow to 733 MB. Rarer full collections also keep the young generation small: in that run all pauses together
   doubled, while the long ones became rare. G1 did a little better (longest pause 34 ms against 42, one run); we kept the serial collector for its size.
4. **Learning what cannot be learned.** After 5,000 results with no right guess, only one workflow in eight asks or teaches the predictor.
   One right guess ends that. The price is slower learning until then.
5. **Coordinators' pauses, left for the second round.** At 15,000 steps a second each node promotes about 40 MB a second, and is paused a quarter of the time,
   for up to 200 ms. A 1 GB heap with a 25 ms goal paused for 40% of the time. ZGC did not pause, but took 82 µs a step against G1's 47, and fell far behind.
   Those two ran beside other clusters, which took CPU from each other.
6. **Falling behind feeds itself, also left.** Once the 10 cores are full, the tools answer late, so more calls are open, each on its own connection.
   At 15,000 steps a second we saw 29,000 connections, then silent workers, then a tool server out of files. In such runs workers spend much of their time
   in the kernel; we suspect the search for a free port. HTTP/2 to tools, or a bound on a worker's connections, would be the next thing to try.
7. **CEL declares all its functions for each check.** A leader compiles a runbook on first use, so submitting one of 2,000 steps took 1.2 s.
   Plain paths now skip the declarations: 0.2 to 0.3 s, and applying it fell from 2.6 s to about 1. It still happens on the leader's thread.

### Before and after

`--rate 600 --warmup 30 --measure 15`, on a quiet 32-core machine. The two commits ran at the same time, on separate cores, three times.

| | Before, `315d3ac` | After, `20e01f0` |
| --- | --- | --- |
| CPU a step, ms | 0.84, 0.92, 1.33 | 0.65, 0.58, 0.67 |
| Gap p50, ms | 1.7, 1.7, 11.7 | 5.1, 5.5, 5.2 |
| Gap p99, ms | 52, 54, 9,052 | 34, 44, 51 |
| API requests retried | 18,631, 5,724, 55,498 | 0, 33,633, 992 |

A run with many retries catches up while it is measured, which flatters its CPU a step.

### The rig's false mismatches

The benchmark's client closed any connection that missed four pings, so that it could turn from a paused node to another. It did the same to a
starved tool server, whose record of a workflow is given only once. Calls to tool servers now wait out a stall. The checks are unchanged.

## The second round

We expected to need a new design: fewer Raft entries, or no RocksDB write for each step. We built neither. The clue was the codec:
encoding a call took 2 µs in a loop, and a call with its `Forget` took 8 in a coordinator. We took that for waiting on memory. That also explains the flat profile.

These runs had 10 cores of a machine whose other 22 were overloaded. The same build cost 0.32 ms in one run and 0.36 in another, so only
large differences count. "Share" is of the coordinators' samples in a profile, which moves less. From step 2 on, the rate is 15,000 steps a second,
and the benchmark's probes run first, as they do by default, which warms the JVMs.

| | Bottleneck | Change | Evidence, mostly one run on each side |
| --- | --- | --- | --- |
| 1 | Walking page tables, twice over in a virtual machine | Huge pages for the heap and for RocksDB, `4493280` | At 7,200 steps a second, 0.60 ms fell to 0.48. Workers had them too, and the first run was profiled. At 15,000 it still fell behind. |
| 2 | The load generator woke its threads 22,000 times a second. G1 grew the heap to 4 GB, and paused while the kernel found the pages. | One event loop for every eight cores, `56e6960`. `GCTimeRatio=4`. A workflow that asks for no guesses plans no forks, `78db84f`. | Together: the first run that carried 15,000, at 0.37 ms and a p99 of 84 ms. |
| 3 | The tool server paused for 45 ms each second, which counts as our gap. | A large young generation, `56e6960` | It pauses once in 10 s. Its collector's CPU fell from 0.31 cores to 0.02. |
| 4 | Coordinators copied each survivor twice. Every replica kept each step's progress for a second. The planner made 60 hash maps for a workflow, nearly all empty. | Promote at once, `5fde1c9`. Keep only a count, `d57d579`. Make caches when first used, `926c288`. | Together: the collector's share fell from 13-19% to 9%, and time paused from 6-15% to 3-5%, over several runs. |
| 5 | `HeapKeeper` counted young garbage, so a busy worker had a full collection of 150 to 200 ms about every 30 s. | It counts the old generation alone, `78dfe9a`. | In the log that we followed, the worker promoted nothing after its last full collection, in the warm-up. |
| 6 | Started cold at the full rate, the cluster collapsed. Workers that were dialling missed their heartbeats, and their reads restarted on the others. | Connections open 32 at a time, `e46e581`. Three tool servers instead of two, `98bd348`. | Before: 25 silences, 64,000 live, a tool server out of files. After both: no silence, and it caught up within a minute. |

The collapsed run also counted 254 mismatches, and one workflow had not ended when we stopped it, so it printed no report.
A tool server with no files left failed 127 of a burst of the rig's requests when we tried it later, and each such failure counts twice
([benchmark-rig.md](benchmark-rig.md#mismatches-that-were-the-rigs)).

Step 2's planner change helps only runbooks that cannot be guessed, such as this test's. The rest helps any load.

### Tried, and not kept

| Option | Result |
| --- | --- |
| Links that gather nothing, `7e2e03d` | The median gap fell from 7 or 8 ms to under 5. But a step cost 0.403 and 0.398 ms against 0.360 and 0.319, and the p99 gap was 104 and 90 ms against 81 and 53. The 4 ms earn their delay. |
| One thread for all of a node's leaders | The leaders took 0.92 cores against 1.1 to 1.3. One slow leader would hold up the others. Two threads gained nothing. |
| Jackson's Blackbird, in place of reflection | The codec took 1.69 times as long as RocksDB, against 1.74 without it. |
| Huge pages for workers | No gain that stood out from the noise, and a worker should stay small. |
| Returning freed native memory every 5 s | 42 KB for each held workflow, against 36. |
| A codec without names; keeping live steps on the heap; fewer rounds | Only reasoned about. The first could save up to a tenth, and would make the stored format brittle. The second trades 4% of the CPU for more promotion. The third delays every write. |

### What is left

At 15,000 steps a second, applying batches is 19% of the coordinators' time, leaders 27%, Raft 15%, the API 10%, links 9%, the collector 9% and RocksDB's flushes 6%.

`incident` gains less, since it plans more and its outputs are larger. At 500 workflows a second on the same 10 cores, with six workers and a cold start,
the old build was still behind after 70 s: p50 10.7 s, and no idle core. The new one had caught up: p50 8.2 s, and 1.5 cores idle. The collector's share fell from about
18% to 7%. Its CPU a step was no lower (1.28 ms against 1.10, which catching up flatters). At 900 a second, the first changes alone fell behind.

### Memory

The test counts resident size, and 5,000 workflows are too few to hide a JVM's own growth: compiled code, the compiler's scratch space, and the heap's next step.
The second round's runs gave anything from 20 to 47 KB, and huge pages make the steps coarser. Class histograms before and during the hold, in one run, show **19 KB of live objects**
for each workflow: 15 on the coordinators together, and 3.6 on the workers. That includes the client's long poll and the call's connection.
Touching the heap in advance would meet the goal and save nothing, so we did not.

### Scraping and tracing

Three nodes were scraped every 5 s, and sent traces to a mock with the default sampling, at 15,000 steps a second. The runs alternated on a quiet machine, at `98bd348`.

| Seed | 931 | 932 | 933 |
| --- | --- | --- | --- |
| CPU a step without, ms | 0.344 | 0.368 | 0.330 |
| With | 0.335 | 0.367 | 0.402 |
| Gap p99 without; with, ms | 48; 47 | 60; 55 | 48; 67 |

That is -3%, 0% and +22%. In the last pair the workers and the load generator, which observe nothing, also took 12% and 16% more, so the machine had slowed.
Pairs cannot resolve 3% here. A profile can: of 35,929 samples of all nodes, 115 were in tracing, 70 in scrapes and 109 in recording metrics, which is **0.8%** in all.
It leaves out what they add to the collector's work.

## Against the baseline

`c2e2663` and the baseline, `3b066e8`, ran alternately on a 32-core machine that did nothing else. Its memory was touched once first.
Each commit used its own load generator and tool server.

### Overhead

`taskset -c 0-9 forkline bench overhead --workers 3 --warmup 40 --measure 20`, seeds 961 to 963. The baseline got `--rate 600`, since
15,000 steps a second overwhelmed a later build in the first round; `c2e2663` got `--rate 1250`. A step is cheaper at a higher rate, so this is
not the gain at one rate. Nothing above 15,000 was tried. No run had a mismatch or a retry.

| | Baseline | `c2e2663` | `98bd348`, seeds 931 to 933, 25 s measured |
| --- | --- | --- | --- |
| Steps a second | 7,213, 7,201, 7,259 | 15,104, 15,118, 15,017 | 14,955, 15,059, 14,992 |
| CPU a step, ms | 0.588, 0.615, 0.601 | 0.370, 0.344, 0.349 | 0.344, 0.368, 0.330 |
| Gap p99, ms | 26, 27, 27 | 53, 56, 47 | 48, 60, 48 |
| Gap p50, ms | 0.8, 0.8, 0.8 | 6.8, 6.8, 6.5 | 6.7, 7.0, 6.5 |
| Idle gap p50, ms | 2.6, 3.3, 2.5 | 2.8, 2.6, 3.1 | 2.7, 3.2, 3.2 |
| Memory for a held workflow, KB | 41, 36, 37 | **42, 39, 45** | **42, 33, 36** |

### Waits

A tenth of peak, started cold, seeds 951 to 953. Three minutes were discarded, and **only 45 s measured**. The three workloads ran at once, each on
9 cores with 12 workers. One reference ran beside them, at `c2e2663`, on 5 cores with 3 workers, so each reference has one seed.

| p50 / p99, s | Seed | Baseline | `c2e2663` | Serial | Parallel | Times shorter than serial; calls |
| --- | --- | --- | --- | --- | --- | --- |
| `chain` | 951 | 11.65 / 23.27 | 11.58 / 23.40 | 23.46 / 45.06 | | 2.03 / 1.93; 1.59 |
| | 952 | 11.53 / 22.66 | 11.40 / 22.68 | | | |
| | 953 | 11.49 / 23.04 | 11.44 / 23.13 | | 23.33 / 44.63 | |
| `rejoin` | 951 | 9.31 / 17.45 | 9.18 / 17.11 | 23.31 / 45.45 | | 2.54 / 2.66; 1.27 |
| | 952 | 9.37 / 17.20, **2,015 mismatches** | 9.22 / 16.99 | | | |
| | 953 | 9.24 / 17.32, **209 mismatches** | 9.24 / 17.42 | | 23.25 / 44.20 | |
| `incident` | 951 | 8.55 / 17.83, **973 mismatches** | 8.11 / 16.83 | | | |
| | 952 | 9.84 / 22.77, **1,089 mismatches** | 8.23 / 16.88, **516 mismatches** | 18.66 / 33.55 | 12.42 / 24.59 | 2.27 / 1.99; 1.30 |
| | 953 | 8.05 / 16.74, **755 mismatches** | 8.04 / 16.69 | | | |

The waits are no worse. The serial `incident` run took 3% longer than its tools, which flatters that ratio; the other serial runs took under 1% longer.

**Six runs failed their check, one of them at `c2e2663`, and we did not keep the messages.** In each, some workflows were never checked (258 at `c2e2663`), which is
what a failed request of the load generator's leaves. The three `incident` runs at `c2e2663` also had 392, 685 and 150 doubts, where the tools lost 64, 57 and 59 replies.
They were overloaded while cold, with 46,000 to 529,000 retries each.

We then started four cold `incident` clusters at once, on 8 cores each. In three, the tool server ran out of its 20,000 files. One of those had 476 doubts for 17 lost replies,
and the other two had not reported when we stopped them. The fourth kept its files, and had 15 doubts for 15. So the extra doubts very likely come from a tool server that accepts no connections.
None of the four showed a mismatch.

We reproduced both later. A failed request for a workflow's record gave two mismatches and one unchecked workflow, which fits 516 and 258
([benchmark-rig.md](benchmark-rig.md#mismatches-that-were-the-rigs)). The extra doubts were Forkline's own: its reads held the tool's files while its writes
waited unread ([tool-connections.md](tool-connections.md#a-tool-that-runs-out-of-files)). The lost messages themselves cannot be had again.

### The last comparison

`912d80b` and the baseline ran the same way on seeds 5301 to 5303, with 3 workers, a warm-up of 150 s and `--patience 90`. [The benchmarks](../docs/benchmarks.md) have the waits.
Only the first three messages of a failed run were kept.

| Run that failed | Mismatches | Those messages |
| --- | --- | --- |
| Baseline: `incident`, seeds 5301 and 5303, and its serial run | 57; 2,497; 35,992 | The old rig's failed requests for a record |
| Baseline: serial `chain` | 782 | Workflows still running after 90 s |
| `912d80b`: serial `incident`, seed 5303 | 2,379 | Workflows still running after 90 s, which had arrived in the first 7 s |

That last run had 5 cores, and took 1.33 times as long as its tools. The machine waited 87 s for its host's processors, against 3 to 35 s in the other rounds.
We suspected the new pacing of retries, so we ran that seed twice more with each of `23de4c1` and `912d80b`, side by side on 5 cores each of another machine.
All four passed, with a p50 of 18.06 to 18.07 s and a p99 of 33.0 s. That shows no difference on a machine that keeps up, and **says nothing of one that does not**.
Against those, the speculative run of that seed is 2.23 / 1.99 times shorter.
