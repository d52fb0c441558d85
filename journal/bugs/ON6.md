# ON6 and KN43. An unbroken firing pages again after restarts in the safe order (open)

The tester of clients and alerts found ON6. KN43 is what [N5](N5.md) left.

Prometheus restarts at 10:05, and so gives the alert a new start time. Alertmanager hides that until it restarts too, at 10:07. The webhook cannot tell this from a relapse.

| Bug | One page is right | Two are right | What the webhook gets in both |
| --- | --- | --- | --- |
| ON6 | The alert is silenced from 10:01 to 10:10, and both servers restart. | Under that silence the service recovers, and breaks again at 10:05. Alertmanager sends no end for a silenced alert. | Start 10:00, seen 10:00. Then start 10:05, seen 10:10. |
| KN43 | The rule has no `forkline_seen_at`, and both servers restart. | The service recovers and breaks again at 10:05, and the last repeats of the first firing are late. | Start 10:00, until 10:06. Then start 10:05. |

A rule that pages once for the second column loses the page of the third, and a repeated page is better. Trusting the time of arrival was built once, and lost pages ([Z6](Z6.md)).
Only more evidence can help, such as an annotation with the alert's `ALERTS_FOR_STATE`, which Prometheus restores. That was not tried.

The two marked tests are the last of `FiringsTest`.
