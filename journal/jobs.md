# A query that is a job

A user ported two chained Splunk searches as six steps: submit, poll with `until`, fetch, twice. Guessing gained 1.03 over `parallel`, where the same searches as blocking
calls gained 1.62. The first search's result was guessed 97% of the time, and it did not help: a job's id cannot be guessed, and a poll holds back every later read.

## Where to follow the job

| Option | Why it was or was not chosen |
| --- | --- |
| Let reads pass an `until` that says it changes nothing | The submit would still be a read of its own, whose reply nobody can guess or share. Nothing would know that the job counts against a limit, or how to cancel it. |
| The leader follows the job, and logs its id | A job would survive its worker. But every poll would cross the cluster, the id may hold a secret, and the commit rule would gain states. |
| **The worker follows it, as it does pages** | The leader sees one attempt. Guessing, hedging, sharing, limits and adoption needed no new rule. |

Only the last was built. Its price is that a dead worker's jobs are not cancelled. They keep their places until `timeout`, as any lost call does, and the examples use the services' own expiry.

We considered giving all attempts at one read the same key, so that a second worker would find the first one's job. That breaks `fresh_for`, since the job would be older than the attempt
that reports it. And the cancel of a hedge that lost would stop the winner. So each attempt has its own key.

The decisions are in `JobMachine`, which has no I/O, so the simulator runs it. The worker's shell makes each request afresh, because a job can outlast an OAuth token.

## The shape of the definition

We read the references of Elasticsearch's async search, CloudWatch Logs Insights and Athena, and Splunk's REST tutorial and Java SDK. Each forced something.

| Service | What it needs |
| --- | --- |
| Splunk | A fetch apart from the poll, and a cancel that is a form. |
| CloudWatch Logs | No fetch: the poll holds the rows, also partial ones. One URL for everything, told apart by a header. |
| Athena | A token in the submit, without which it fails, and pages of results. |
| Elasticsearch | A quick search has no id. A search that failed also stops running, so `failed` is asked before `done`. |

A poll, fetch or cancel that does not mention `job_id` is refused. A cancel is sent on guesses and may be a `DELETE`, so it must not be able to name anything else.

## What a cancelled job says

A service may answer a stopped job with the part that it had found. A poll can be open while the cancel arrives, and after a time-out or a drain the leader still wants a result.
So once a job is given up, nothing that it says is reported. `planted/commit-part-of-a-cancelled-job.patch` removes that rule.

## When a wrong job is cancelled

A wrong call used to be dropped when its step was confirmed. For a job that is too late: the right search takes as long as the wrong one, so the cancel would come after the end.
A job is now dropped when its step's turn comes and shows other arguments. Plain calls are still left to finish, since hanging up frees nothing.

## What it gained

`forkline bench searches --together --workers 3`, on one 8-core AMD EPYC machine at a load of about 4, with three minutes discarded and five measured. Every workflow was checked. The build was a little after `4769ad5`,
and cancelled a wrong job only when its step was confirmed. Waits are p50 / p99 in seconds.

| Seed | `serial` | `parallel` | `speculative` | Against `parallel` | Calls |
| --- | --- | --- | --- | --- | --- |
| 411 | 11.00 / 18.30 | 9.27 / 16.54 | 5.44 / 11.71 | 1.70 / 1.41 | 1.01 |
| 412 | 10.91 / 17.97 | 9.23 / 16.02 | 5.47 / 11.84 | 1.69 / 1.35 | 1.02 |
| 413 | 10.94 / 17.35 | 9.23 / 15.68 | 5.48 / 11.86 | 1.69 / 1.32 | 1.01 |

`parallel` has the same job tool. The 1.03 above was a ratio of means on the user's own rig, and we did not run the six-step form again: the benchmark's oracle has no `until`. Our serial wait is within 3% of the user's 10.7 s.
The gain rests on the assumed 97%. The ceiling is 4.4 s, and the second between is the round trips of submit, poll and fetch, and the pause between polls.

## Wrong guesses of ours

- We first scheduled the cancel for "now", behind the check for giving up altogether. A worker that woke from a pause of over 30 s would have left without cancelling. Writing the simulator's rule showed it.
- We meant to end a cancelled job as "not sent", but that returns its `max_rate` token. It ends as a refusal, from which the gate learns nothing.
- A shared job whose workflow was cancelled ran on for three minutes in a test on a cluster that had just started, and in none of 30 tries by hand. A keeper ignored "may I stop it?" about a call whose offer it had never got.
  A unit test that loses the first mail showed the same, and the keeper now answers.

## Known gaps

A worker throws away a reply of over 64 KiB to a call that nobody wants. If that is a submit's reply, the id is lost, and the job is not cancelled.

The pause between polls, a fifth of the job's age, was reasoned and not tuned. It adds a tenth to a job's time on average, and a job of 4 s gets about eleven polls.
