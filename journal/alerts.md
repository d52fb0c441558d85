# Telling one firing of an alert from the next

## The problem

A review ran the shipped `alertmanager.yml` against Prometheus 2.42 and Alertmanager 0.25. A second alert waited 298 s, an alert that
fired for 200 s never got a workflow, and a restart of the monitoring paged every open alert again. Our own test had used one alert and a
config of its own, which hid all three. The first two came from one group for all alerts, and `group_by: ['...']` cures them. The third
needed a decision.

## What a webhook carries

This is from Alertmanager's source (`dispatch.go`, `alert.go`, `dedup_stage.go`, `webhook.go`), except for Prometheus's part, which the
review had read and our test now observes.

- Prometheus gives an alert a new `startsAt` after each restart. Alertmanager merges overlapping alerts and keeps the earlier start, but only in memory.
- A firing notice has no `endsAt`. It is blanked before sending.
- A resolved notice looks the same whether the alert recovered or expired because Prometheus was down.
- No resolved notice comes if `send_resolved` is off, if the alert is silenced, or if it fires again before the next flush.
- A delivery is retried unchanged for the `group_interval`, and for at least 10 s. It carries no time of its own.

## Options

They were reasoned about, and only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Remember the fingerprint until a resolved notice comes | Loses every second firing of a user of the first release's file, which sends none. |
| The same, but only for a URL that promises resolved notices, and only for some minutes | Covers a restart of both servers. But an alert that resolves and fires again while Alertmanager is down gives the same deliveries, and would lose its page. |
| Ship an alert that always fires, whose `startsAt` reveals a restart of Prometheus | Real evidence, but only for users who load our rules. A rule with `for` fires again that much later, and the webhook does not say how much. A doubtful alert would also have to wait for the other one. |
| Ask Prometheus, at `generatorURL` | A coordinator would call addresses that a delivery names. |
| **Take two start times for one firing only if their spans overlap** | Chosen at first. It rests on notices that came, and never on one that did not. |

The price is that a restart of both servers at once, and an outage of Prometheus that outlasts its alerts, still start a second workflow.
Their deliveries are those of a true second firing, and a repeated page is better than a lost one.

## A first design that was wrong

The first rule compared the new `startsAt` with the time at which we had last heard the old one. That trusts the sender's clock: a Prometheus
that is ten minutes slow would have had each quick relapse swallowed, as would any client that posts start times from the past. Now only a
duration comes from our clock. A firing is known to have lasted from its own `startsAt` for as long as we have been hearing of it, less the
time for which a delivery can be retried. An alert that we first hear of long after it began is therefore poorly protected, which errs
towards a repeated page.

## The second design: a span, and a 503 for what cannot be told

The overlap rule grew an estimate of 305 s, three lists of start times and a revival time, and still lost pages ([F520](bugs/F520.md), [Z5](bugs/Z5.md), [Z6](bugs/Z6.md)).
All had one cause: a start time was taken to name a firing. It does not. A restart changes it, a paused server keeps it through a recovery, and Alertmanager merges to the earliest.

Now each alert has one span, `start` to `until`, which only the sender's own times widen. `FiringRule` is this table.

| The span | A firing delivery | Answer |
| --- | --- | --- |
| Open | Its start is at most `until` | A repeat. If there is no workflow yet, start it. |
| None, or open | Any other | A new span |
| Ended | Its start is at most `endsAt`, and the end was heard under 60 s ago or `forkline_seen_at` is at most `endsAt` | 503 |
| Ended | Any other | A new span, which begins after that end |

The 503 asks the sender. It gives a stale delivery up after 10 s, and sends a live one again. Three things were added to the table.

| Addition | Why |
| --- | --- |
| While a span is owed its workflow, a delivery from before it gets 503 for a minute after the span's own last one. | It would run in that firing's place with its own input, which was [F67](bugs/F67.md). |
| A span that ended with no workflow is still started by a late copy. | Nothing proves that anyone was paged. |
| A time over 60 s ahead of the cluster's is compared only with others that are. | The plan was to cap it. Reasoning showed that a pair whose clocks are both fast would then open a new span at every delivery, and that a capped annotation swallows a minute of relapses. |

A new span's `start` is unique, so it keys the choice and the note of a workflow, and late word of the last span cannot count for this one. The id keeps the delivered start time, with `.2` if that is taken.

A real pair later needed two kinds of firing to be stored and deferred, [ON1](bugs/ON1.md) and [ON3](bugs/ON3.md). The model below had missed both.

### In a model

`FiringRuleTest` drives the rule through 4,000 outages for each row. Each server pauses and restarts, each Alertmanager restarts, and a silence begins, about once in 5,000 s. One delivery in 50 has a copy that is up to 7 minutes late.

| Monitoring | Annotation | Lost, of those promised | Missed in all | Repeated | By start time alone: lost, repeated |
| --- | --- | --- | --- | --- | --- |
| One server | Yes | 0 of 3,683 | 237 | 125 | 51, 97 |
| | No | 0 of 3,679 | 241 | 418 | 51, 97 |
| A pair | Yes | 0 of 3,860 | 104 | 38 | 4, 201 |
| | No | 0 of 3,859 | 103 | 734 | 4, 201 |
| A pair, each with its own Alertmanager | Yes | 0 of 3,863 | 98 | 3,625 | 4, 3,533 |
| | No | 0 of 3,862 | 98 | 4,504 | 4, 3,533 |

The bare table gives the same numbers. With no faults, the first four rows page exactly once for each outage. "Missed" includes outages that a silence or a pause hid wholly.
The price shows without the annotation, where a late copy or a restart pages again. The last two rows are [F78](bugs/F78.md).

### Across an upgrade

The messages and the record are the old ones, with `endsAt` added to each. So no old rule is kept for the upgrade: a new leader uses the new rule at once, and an old node passes its refusal on as a 503.
Until format 4, an end is stored as one more start time of a resolved firing. The old lists are read as part of `until`. Keeping the old rule until the last node had upgraded was the other option; it would have kept 300 lines, and their lost pages.

## Where the memory lives

It was one map in the catalog, copied on every node at each flush. It is now one record for each alert, in the shard that the fingerprint
hashes to. That also makes it independent of the runbook's name, so a new route repeats nothing. The cost is three replicated rounds for a new
firing in place of one, of which one comes before the workflow starts, and one round for each repeat, or two while its workflow is open.
The old map is still read, so that an upgrade repeats nothing.

## Large deliveries

Alertmanager does not retry a 4xx, so any limit on a delivery loses alerts. Raising the limit of 10,000 would only have met the body's limit of
16 MiB. The body is now read as a stream, 200 alerts at a time.

## The example's page

Shorter `retry_for` and `timeout` on the optional steps looked sufficient, and are not. A first attempt may queue at a tool's limit for any
time, and a Loki that hangs keeps each of its 8 places for 65 s. By arithmetic, thirty alerts of three queries each would wait twelve minutes.
So `error-triage` now pages first, and sends the logs to Slack. The one read before the page can still queue at a Prometheus that hangs.
