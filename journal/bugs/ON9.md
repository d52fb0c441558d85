# ON9. A resolved notice was dropped while no route matched

Found by the tester of clients and alerts.

- **Showed.** A route was away when its alert resolved. The relapse had the old start time, and never paged.
- **Cause.** `Webhook` looked for a route before it passed the notice on.
- **Fix.** Every resolved notice goes to its alert's shard.
- **Test.** `ReroutedFiringTest.aResolvedNoticeEndsItsFiringThoughNoRouteMatches`, which failed before.
- **Cost.** One request to a leader for each such notice. Nothing is stored for an unknown alert.
