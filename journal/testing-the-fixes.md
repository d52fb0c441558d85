# Testing the fixes that followed 76b0e516

Every tester was a model that wrote none of the code.

| Tester's part | Time | Finds |
| --- | --- | --- |
| The core, with a record against the promises | An hour | CR1 to CR8 |
| Clients and connectors | Under an hour | CL1 to CL7 |
| The operator's tools | An hour | OP1 to OP7 |
| The fixes in workers | 30 min | FW1 to FW7. FW1 to FW4 came from our own fixes. |
| The fixes of disks and writes | 30 min | FD1 to FD3 |
| SE3, KN35 and OP2 | 13 min | None |

No tester has run the fixes of DU1, DU2, RE1, RS3, LE10, HE6, HE1, SE1, ON1, ON3, ON4, SI2, SI5, SI7, PO1, RS1, WI1 and CA2, nor most of the smaller ones. RS2's try never reached a resume.

## Failed runs

The first two runs of CI shared the cores with other work. In the first, tasks waited for a core 89% of the time, and in both about 140 threads were runnable on 32 cores. That is no trace of any one failure.

| Run | What failed | Outcome |
| --- | --- | --- |
| CI, f91e7fc9 | Lint, a message in `WebhookTest`, a planted patch | Mended |
| | Seed 50396, in the next run too | The simulator's new sweep of programs took a half-filled child's. Mended. |
| | Two of `MembershipTest` | Races in their set-up. Mended. |
| | `ENTRIES_NEVER_CHANGE` | The rule forbade a doubt of a failed workflow's notice. Changed. |
| | `OnCallTest`, `RotationTest`: no answer at the start | **Not traced**: their nodes' logs were not kept. [Slow answers](bugs/slow-answers.md) could keep a cluster from starting. |
| | All three fault runs: `NO_STALL`, `REAL_FAILURE` on time-outs, and a doubt for a worker that "cannot be reached" | The doubt was [a bug](bugs/deaf-leader.md), and is mended. The stalls are [KN12](bugs/KN12.md). The time-outs were real, at the rig's own starved tools, and the rule knows no such failure. One run also broke `NODES_RECOVER`, `KNOWN_ANSWERS` and two rules under Leads. |
| | `RandomFaultsTest`, seeds 101 and 105: no lasting leader | [One cause](bugs/slow-answers.md) is mended. |
| CI, c55b2819, stopped early | Lint | Mended |
| | `WorkerTokenTest` | By reading, it took the worker that had just ended for its successor. It now waits for the new token. |
| | Two fault runs: stalls of up to 6.5 s. `RandomFaultsTest`, seed 100: 34 terms before its first fault. | KN12, and the same cause |
| CI, 409ebd38, on idle cores, stopped after its tests | `ClockJumpTest`: a workflow began at the time from before the jump. | By reading, its leader's libfaketime had not read the new time, and the leader had not yet heard its peers. No trace shows it. The test now runs [without that cache](second-reading.md). |
| CI, 19c92ca4, on shared cores | `NO_STALL`, 5.9 s, in an upgrade | KN12: three hand-overs to a cold, starved node timed out. |
| | `GenerationTest` | Its history took a new generation's first term for the old one's. Mended. |
| The cases of HE6 and ON4, 409ebd38 | The node died; the refusal did not name its field. | Mended, after the last run of CI |
| The first upgrade from 76b0e516 | The rig demanded a higher format. | Mended |
| `SmallHeapTest`, 7 of 41 | [HE6's first fix](bugs/HE6.md) | Mended |
| The checker, by the tester of the core | Six rules on time with five replicas, and V89 with three | **Not traced** |
| That tester's own load, twice | Its harness, by its own account | It held in three later runs. |
| `faults --pool`, twice | `JOB_IS_FOLLOWED` | One was [late-job-clock](bugs/late-job-clock.md). KN46's command has passed only [under a lighter load](bugs/KN46.md). |
| The three tests with a real Alertmanager, twice; RE4's case, twice | The cluster did not start, or the run timed out. | **Not traced** |

CI now starts 12 JVMs at once on 32 cores, not 16, and plants its bugs after the tests. That gives the fault tests more CPU, and mends no stall.
Two election time-outs were raised after failures, which the rules for fault tests forbid. They are back. [The second reading](second-reading.md) has that and its other objections.

On busy cores, `FullDiskTest`'s hanging method and `ResolvedOutputTest`'s each passed 500 of 500 runs, unchanged. Since HE6's second fix, `SmallHeapTest` has passed 6 of 6 there, of the 100 that are due.

## Leads

Those about writes are [followed up](leads-of-writes.md).

- Seen once, on starved tools: `GUESS_IS_MARKED`. A read that follows a failed optional step was sent unmarked, and that step was then committed as completed. A leader that lost its term before it had committed the failure would explain it.
- Seen in that run: `CANCEL_STOPS_WRITES`. Three copies of a notice were noted within 2 s of a cancel's answer, and each got 200. They look like earlier attempts that waited in the starved tool, but the record cannot show when they were released.
- Seen in a unit test: a workflow guesses again after a `wait`, though it has seen a tool change pool. By reading, a guess could then echo the old pool's value to the new one.
- Read: `Engine.trimLog` takes the whole log for held if its leader steps down between two lines. An absent replica then needs a snapshot.
- Read: OP2's guard counts a node's own `coordinators`, so a joiner that names one address has none.
- Read: the audit notes of bulk requests and of `recover` are not awaited.
- A fix of HE2 was withdrawn, since it broke `GatewayTest`. KN6, CR5, CR6 and the rest of CR4 have had no attempt.
- These wait for format 5: WI14, KN18, KN36, KN37, FW6, and the rest of GR2 and CO5.
