# F90. A mended route ran twice for a pair's earlier start time

Found by a tester of the clients, a model. The fixes of [F78](F78.md) and [F79](F79.md) caused it.

- **Showed.** A pair gave an alert two start times, and its workflow failed. The mended runbook ran under the earlier time, paged and failed. Five minutes later the same delivery ran it again.
- **Cause.** The delivery first ran as a firing of its own, and later, once the two were seen to overlap, as the present one, which knew nothing of that workflow.
- **Fix.** A start time that is first heard once the present firing has had a workflow always stands for that firing. And where a start time has had a workflow of its own, the later of the two workflows decides.
- **Test.** `ReroutedFiringTest`, two of whose tests failed before.
- **Case.** It holds, 1 run of 1, as do those of F1, F67, F78 and F79.
- **Cost.** An earlier firing that was never taken before the present one gives its input to a mended route, if its delivery comes first.
