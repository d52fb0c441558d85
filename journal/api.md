# The API and the catalog

## An alert that fires for days

A workflow's id is promised for only 24 hours after it ends, and Alertmanager repeats a firing for as long as it lasts. With the id alone, a repeat could page again once the id had gone. The options were reasoned about, not measured:

| Option | Why not |
| --- | --- |
| Start nothing for a firing older than a day | Needs no state, but drops an alert whose silence or route came late. |
| Renew the workflow's id at each repeat | Needs a new request, a new fact, and a second rule for expiry in the store. |
| Record each alert in the catalog before answering | Puts the metadata group on the path of every alert in a storm. |
| **Record it in the catalog afterwards, in batches** | Chosen. The id covers the first day, and a lost record is made up at the next repeat. |

That memory has since moved to the shards; see [alerts](alerts.md).

With Prometheus 2.42 and Alertmanager 0.25 sending to three coordinators, and an annotation that changed at every evaluation, 77 deliveries made one workflow.

## Validating outside the log

Checking a runbook inside `apply` would be simplest. But during an upgrade two replicas could run different compilers, and disagree for good. So the API checks, and the command carries what it checked against. `apply` only compares that with the state.

Commands may be appended twice, and the audit trail recognises repeats. We first left changes without effect out of the trail. Writing the test for retries showed the hole: a release of nothing, retried late, would lift a hold placed in between. Releases are now always recorded.

## Slow clients

Vert.x's idle time-out measures silence, which would close long polls and spare a client that sends a byte a second. We count a connection's open requests instead, from the moment it is accepted. That takes two of Vert.x's implementation classes, and `BadClientsTest` fails if an upgrade changes them.

## What it costs

Three coordinators and two workers shared a 32-core machine whose load average was 55 to 90, so only shares and sizes are given, not latencies.

One coordinator was profiled with Flight Recorder for 30 s of `bench overhead --rate 300`. The shares are of its 1,400 samples of Java code, so native code and garbage collection are left out. It is one run.

| Part | Share |
| --- | --- |
| The API's event loops | 16% |
| of which rendering JSON | 2.1% |
| of which checking tokens | 0.5% |
| Metrics, statistics and log advice | 1.3% |
| Tracing every workflow | 4.4% |

We had expected a span a step to be negligible. It was not, so by default a node starts ten traces a second. A team with a few incidents a day still gets them all.

40,000 long polls parked over HTTP/2 raised the three live heaps by 241 MB together, or 6 KB each. They cost no processor time that we could see: 1.37 s in 5 s before, and 1.36 s with them.
