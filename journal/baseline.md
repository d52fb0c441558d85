# The baseline

Later versions are measured against the commit whose subject starts with `Baseline:`, which adds this file. It is the
first at which the whole contract had tests and all of the following had been seen to hold, each on that commit or
one shortly before it.

| Check | Result | Commit |
| --- | --- | --- |
| `bin/forkline demo` from a fresh clone, in a path with a space, pinned to 2 busy cores | 91 s after a 16 s build | `3085fb6` |
| `bin/test` on the same 2 cores | 7 min 55 s | `3085fb6` |
| `bench chain`, 3 coordinators, 12 workers, 5% of peak, seed 101 | 1.98 times shorter than serial at p50; 50,340 workflows checked, no mismatch | `508d3aa` |
| `kill -9` of a coordinator, a worker and every node, under load | No step lost, and no write made twice | `forkline faults`; see [fault-runs.md](fault-runs.md) |

It is a strong baseline. The parts were built side by side, so it already has the planner, the guard and adoption on
failover. For what those add, the fairer comparison is `7a4a7fa`, the first planner: plain tables, one guess and a floor
on the odds. On a real cluster, with a 60 s warm-up, that gave `chain` 1.57 times at p50 for 1.36 times the calls
(at `17e378b`). That missed the 1.8 that a baseline needs, which is why it is not the baseline.
