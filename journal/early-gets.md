# Reads by GET start early on evidence

## The problem

Since [KN4](bugs/KN4.md), no GET left before its turn unless its tool said `uncached`, because an early reply can fill a cache and then answer a later read.
Real tools are read by GET. Four runbooks on a real Prometheus and Kubernetes took 6.8 s with guesses, and 6.8 s in `serial` mode.

## Three ideas

The trial is in commit 2aa2d970. It makes 100 early reads through nginx 1.31, changes the world before each, and counts the stale ones.

| Early request | Cache keyed by URL | Keyed by `$uri$arg_service` | Verdict |
| --- | --- | --- | --- |
| Letters of `database-primary` escaped at random | 0 | 1 | |
| The same for `cart`; for `db` | 92; 98 | 92; 98 | Short values have few spellings, so early calls answer each other. A path has no such defence. |
| A parameter with a random value | 0 | 99 | Safe unless a cache drops it, or the tool heeds it. |
| Plain, once a plain repeat has shown no cache | | | With `proxy_cache_min_uses 9` the repeat shows nothing. With 2, the repeat itself is stored, and the next read was stale. |

So none is safe alone. We ship the parameter, and look for a cache with it: a probe that has a buster adds no entry that another call could get, and finds exactly the caches that would defeat it.

## The design

| Question | Answer | Why |
| --- | --- | --- |
| How is a cache found? | By `If-Match`, by headers that report a hit, and by a repeat that is much quicker. | nginx answered a failed condition with 412 whenever it kept the reply, so a slow line cannot hide it. Timing finds a cache that ignores conditions. |
| And one that comes later? | Every early GET has the condition, and any such sign ends the evidence. | It costs no call. |
| Does the tool ignore the buster? | The outputs must match, for two replies that differ and are not both "no hits". | A filter that finds nothing gives the same reply to all. |
| Replies with ids or live numbers | The same request goes twice, and what differs between those is noise. | With two busters, an answer that depends on the buster would pass for noise. |
| Who enforces it? | The leader, as it sends. The planner takes a GET for any other read. | A wrong plan must cost only time, and the planner's tables need not follow the evidence. |
| Where is it kept? | The last eight findings for each definition, passed on and saved with the lessons. | A node that lacks them probes for itself. |

## Results

All are of 65e96161 or just before it, and so precede the testers' fixes to the evidence. They are on real processes, with 3 coordinators and 2 workers unless it says otherwise.

**Safety.** A check follows a fix that is usually skipped. There were 23 fronts, each with three kinds of `Cache-Control`, and the argument in the query or the path: 3,312 workflows.
The fronts are 11 set-ups of nginx, three of Squid 5.7 and two of Varnish; a server that does not decode, a firewall, a signed URL and a filter, all stand-ins; two caches that drop the buster behind a line of 400 ms; and a silent one that drops it.

| Tools | Wrong answers |
| --- | --- |
| Wrongly `uncached`, on 0.3 | 252 |
| Default, in each of two runs | 0 |

Where the check started early, that was from the third to the sixth run, and mostly the fourth. The guess at the skip must be learned too.

**Four runbooks** of five to seven reads, written after kube-prometheus's, on a real Prometheus and Kubernetes 1.34. A proxy delays each step by 0.3 to 3 s. Every read is a GET, and each of six services always has one cause, which favours guessing.
The figures are mean seconds over three new namespaces. Every page was the serial run's.

| | Run 1 | Run 2 | Runs 4 to 6 | Runs 9 to 11 | Against serial | Calls | Tool seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `serial` | 9.2 | 7.0 | 6.8 | 6.9 | | 6.00 | 6.6 |
| 0.3, default | 8.0 | 6.9 | 6.9 | 6.8 | 1.0 | 6.00 | 6.6 |
| **Default** | 8.4 | 3.8 | 2.6 | 2.4 | 2.8 | 6.54 | 7.1 |
| 0.3, `uncached` | 4.4 | 2.9 | 2.4 | 2.3 | 3.0 | 6.42 | 7.0 |

The first and third rows shared their cores with tests, and 0.3's serial run on free cores took 6.8 s.

**The benchmarks,** on one coordinator: `forkline bench WORKLOAD --modes speculative --rate 5 --warmup 120 --measure 180 --seed 4712`, with `get: true` on each read tool. Each ran once, with no mismatch, and the cores were full during part of the warm-up.

| p50/p99, s | POST | GET | Calls | Tool seconds |
| --- | --- | --- | --- | --- |
| `triage` | 9.35/18.3 | 9.67/20.3 | 10.1; 9.8 | 20.1; 19.5 |
| `incident` | 8.70/17.6 | 8.80/18.3 | 12.8; 12.8 | 25.4; 25.4 |

The goal was 3%. Only `incident`'s median meets it. `triage` is 3.4% and 11% longer, most of all in its first measured half minute, though no read waited for evidence after 60 s of another run. That is not traced.
An earlier pair on overloaded cores gave 9.82/18.4 and 10.17/22.7.

## What is left

- Behind a caching nginx every GET waits, even where the buster would be safe: a 412 does not say what the key holds.
- A reply that invites caching, as with `max-age` or any `Age`, still keeps its read from passing a write on a guess.
- A tool that always gives one reply, or one of only empty lists or zeros, never gets evidence. Nor does one that only hints call, or one that answers the same bytes within 25 ms.
- A cache that drops the buster, ignores `If-Match`, reports no hit and [saves under a tenth of a call's time](bugs/LB3.md) cannot be told from none. Nor can a tool that [heeds the buster](bugs/heeded-buster.md) only for arguments that no probe had.
- The timeline's `not_early` is of the runbook as it is now, and not as it was during that run.
