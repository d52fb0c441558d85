# ON6 and KN43. An unbroken firing pages again after restarts in the safe order

The tester of clients and alerts found ON6. KN43 is what [N5](N5.md) left.

Prometheus restarts at 10:05, and so gives the alert a new start time. Alertmanager hides that until it restarts too, at 10:07. The webhook cannot tell this from a relapse.

| Bug | One page is right | Two are right | What the webhook gets in both |
| --- | --- | --- | --- |
| ON6 | The alert is silenced from 10:01 to 10:10, and both servers restart. | Under that silence the service recovers, and breaks again at 10:05. Alertmanager sends no end for a silenced alert. | Start 10:00, seen 10:00. Then start 10:05, seen 10:10. |
| KN43 | The rule has no `forkline_seen_at`, and both servers restart. | The service recovers and breaks again at 10:05, and the last repeats of the first firing are late. | Start 10:00, until 10:06. Then start 10:05. |

A rule that pages once for the second column loses the page of the third, and a repeated page is better. Trusting the time of arrival was built once, and lost pages ([Z6](Z6.md)).
So only the sender can mend it, with more evidence.

## The fix of ON6

A second annotation, `forkline_active_at`, holds the alert's `ALERTS_FOR_STATE`, which Prometheus restores and a recovery resets. If that time lies within an open span, the delivery is a repeat.

Two things showed on Prometheus 2.42:

- It restores a rule with no `for` only if the grace period is 0. The shipped flag was a second, and is now 0.
- For three evaluations after a start, the query reads what the last process stored, whatever has happened since. So the annotation is not believed at an alert's first evaluation.

The tests are `FiringsTest.aFiringThatWasSilencedWhileTheMonitoringRestartedDoesNotPageAgain`, the one after it, and `ShippedPrometheusTest`.
The cost is that a silenced alert which recovers and relapses wholly within an outage of Prometheus is one firing, as it is to Prometheus. A rule with only `forkline_seen_at` still gives the table's first row.

## KN43 has no fix

It is the rule with no annotation. We looked for a way to add a time for all rules at once: external labels and `alert_relabel_configs` hold only constants and other labels, and a changing label would change the fingerprint. Alertmanager 0.25 has no template for a webhook's body.
Its marked tests, one for each missing annotation, are the last of `FiringsTest`.
