# ON3. Behind a pair, a service that had recovered was paged for again

Found by the tester of clients and alerts, on a real pair with no fault.

- **Showed.** One server resolved the alert. The other evaluated an older scrape 15 s later, and fired until its next evaluation. After a minute of 503s that got a workflow.
- **Cause.** The minute ran from the resolved notice, and any `forkline_seen_at` past the end would then do.
- **Fix.** A single sighting less than a minute past the end may rest on an old scrape. After the minute of 503s it is stored and deferred, as in [ON1](ON1.md). The 200 makes Alertmanager tell of its end, and an end within 63 s of the sighting lifts the debt. A second sighting, a minute of deliveries or a silence each start the workflow. Without the annotation, the time of the first refused delivery stands for the sighting.
- **What failed.** The first fix only made the 503s last 75 s. That broke the promise of a workflow after a minute of deliveries, and needed the annotation.
- **Not chosen.** Always asking for a sighting a minute past the end. Prometheus repeats an alert as seldom as every two minutes, so a relapse would have waited that long.
- **Tests.** `FiringsTest.aPeerThatEvaluatesAScrapeFromBeforeTheEndDoesNotPageAgain`, and the two after it. ON1 has the counts.
- **Cost.** A relapse under the old start time pages up to 66 s after its first delivery. If the only server that reports it never saw the recovery, and resolves it at its next evaluation, its deliveries are this bug's.
