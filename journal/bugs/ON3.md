# ON3. Behind a pair, a service that had recovered was paged for again

Found by the tester of clients and alerts, on a real pair with no fault.

- **Showed.** One server resolved the alert. The other evaluated an older scrape 15 s later, and fired until its next evaluation. After a minute of 503s that got a workflow.
- **Cause.** The minute ran from the resolved notice, and any `forkline_seen_at` past the end would then do.
- **Fix.** A sighting less than a minute past the end may rest on an old scrape. It gets 503 until 75 s after it, when that server's next evaluation has been heard. A later sighting pages as before.
- **Not chosen.** Always asking for a sighting a minute past the end. Prometheus repeats an alert as seldom as every two minutes, so a relapse would have waited that long.
- **Test.** `FiringsTest.aPeerThatEvaluatesAScrapeFromBeforeTheEndHasTimeForItsNextEvaluation`. [ON1](ON1.md) has the counts.
- **Cost.** A relapse under the old start time must be delivered for 75 s, where it was 60. The laggard's deliveries last a minute plus Alertmanager's retries, so no shorter wait tells them apart.
- **Left.** Without the annotation, a pair that evaluates once a minute can still page so.
