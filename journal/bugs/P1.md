# P1. A worker's pause failed a step

Found by the promises checker.

- **Showed.** After a pause of 1.1 s, steps with short limits failed after one attempt, or with "no reply" from a tool that had answered.
- **Cause.** `retry_for` ran from the leader's order, and `timeout` from the order's arrival.
- **Fix.** `RetryTime` starts at the first failure less the tool's time, and every delay of the cluster's extends it. `Stalls` measures how long the worker's thread stood still, and leaves that out of each open call's time, as it does the work before a request is handed on. `WriteMachine` extends a write's time in the same way.
- **Test.** `RetryTimeTest`, which failed before; `StalledWorkerTest` and `StallsTest`, which need the new event and were not run without it. The original case holds.
- **Cost.** A worker with open calls wakes every 25 ms. On a starved worker, time-outs stretch. Two promises meet here: that a pause changes no result, and that a reply after a step's `timeout` is dropped (R71, which now says that only time in which the worker ran counts). A worker that stood still cannot tell when the reply came, so it keeps the real reply. On starved cores the checker's V54 has seen one of 2.5 s pass a `timeout` of 0.6 s.
- **What went wrong.** Three stories reported calls of seconds as having taken 1 ms, which now reads as a stall. They were changed to report the real time. The first rerun of the case still failed for writes, whose half was not in yet.
