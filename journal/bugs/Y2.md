# Y2, Y6, Y7 and Y8. The examples said what was not so

Found by a review against real servers, by a model. Each example took a missing answer for a good one.

| Id | Showed | Fix |
| --- | --- | --- |
| Y2 | `job-failed` asked for the Job `kube-state-metrics`, and took the 404 for "cleared". The alert's label `job` is the exporter. | It takes `job_name`. `job` counts only without that, for people who start it by hand. |
| Y6 | `error-triage` did not page for a service with no series, because of `or vector(0)`. | No series pages, and so does NaN, which an older test had held to wake nobody. |
| Y7 | `restart-failed-pods` deleted a Job's pod, missed an init container's line, and lost all lines to one bad log. | Only four kinds of owner count. It reads the container that failed first, with `on_item_error`. |
| Y8 | `job-failed` called a lost log clean, named no container, and failed on a line that a kill had cut. | The kubelet's 200 fails the read. Only whole error lines are decoded. A log with none shows its last plain line. |

The same kinds were then looked for in every example.

- `upstream-outage` silenced an alert if the node was busy, although `topk` names an upstream even when none has errors.
- `confirm-recovery` said "is failing again" when it had no data.
- `error-triage` lost all pods' logs to one, and said "0 errors" for a rate under 1.
- `job-failed` had no `on_failure`, and `slack-webhook` let text be markup.

The tests are in `examples/tests`, `OnCallTest` and `FailedPodsTest`.
