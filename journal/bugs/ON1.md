# ON1. Behind a pair of Prometheus servers, a relapse paged twice

Found by the tester of clients and alerts, on a real pair with no fault.

- **Showed.** One server saw a relapse, which paged. The other still repeated the last firing's end, which took the relapse out of Alertmanager. Its own start, a minute later, was merged with nothing and paged again.
- **Cause.** `FiringRule` ignored the old end and kept no trace of it. Our model had missed this: its servers saw an outage at the same moment, and sent each end once.
- **Fix.** The open span notes when such an end came. A start up to two minutes after its own still opens a new firing, but `LaggardRule` puts its workflow off for 75 s. The delivery is stored with it, in format 5, and the shard's leader has it started when that time is up. Only a notice that spans both starts lifts that debt.
- **Tests.** `FiringsTest.aPeerThatRepeatsItsOldEndBeforeItSeesTheRelapseDoesNotPageAgain` and `aRelapseThatMayBeThePeersStartPagesThoughItIsNeverDeliveredAgain`, `ReroutedFiringTest.aRelapseThatIsPutOffStartsWithNoFurtherDelivery`, and `FiringRuleTest.aPairThatScrapesAtItsOwnTimesAndRepeatsItsEndsPagesExactlyOnce`.

## Counts

These include the fix of [ON3](ON3.md). Each row is 4,000 outages in `MonitoringModel`, behind a pair. A cell is before / after.

| Evaluation, scrape | Shortest outage or recovery | Faults | Annotation | Repeated | Missed |
| --- | --- | --- | --- | --- | --- |
| 60 s, 60 s | 90 s | No | Yes | 167 / 0 | 0 / 0 |
| 15 s, 15 s | 90 s | No | Yes | 43 / 0 | 0 / 0 |
| 15 s, 60 s | 90 s | No | Yes | 747 / 0 | 0 / 0 |
| 60 s, 60 s | 20 s | No | Yes | 152 / 4 | 52 / 53 |
| 15 s, 60 s | 20 s | No | Yes | 727 / 11 | 63 / 58 |
| 60 s, 60 s | 90 s | No | No | 167 / 80 | 0 / 0 |
| 60 s, 60 s | 90 s | Yes | Yes | 458 / 327 | 115 / 116 |
| 15 s, 15 s | 90 s | Yes | Yes | 344 / 291 | 94 / 94 |
| 15 s, 15 s | 90 s | Yes | No | 1,032 / 1,037 | 94 / 94 |
| 15 s, 60 s | 90 s | Yes | Yes | 1,060 / 532 | 112 / 115 |
| 15 s, 60 s | 20 s | Yes | Yes | 942 / 477 | 204 / 204 |

We read the nine traces of the fourth and last rows in which an outage had no page, and had one before or was delivered for a minute. In each, one server fired without a break through the recovery, and that firing had paged under 100 s before.
Seven are the very deliveries of this bug, so no rule can page for them and not for it. In the other two the firing had only one start time, and no resolved notice parted the two outages.
The 4 and 11 repeats without faults are open. In one, the peer's start followed no old end, just as a relapse's does, and `FiringsTest` marks that. The others were not traced to their cause.

The present rule has not been counted on a real pair.

## Cost

A true relapse in this pattern pages up to 75 s later. Without `forkline_seen_at`, the first server's next delivery could be a late copy, so it lifts no debt and the page repeats.

## What failed

| Try | Result |
| --- | --- |
| Wait however late the new start is | It saved a few more repeats under faults, but lost more pages. |
| Put off every start within two minutes of an open firing's, though no old end came | The 4 and 11 repeats stayed. With faults it saved 11 to 25 repeats in 4,000 outages, but lost up to one more page behind a pair, and up to 24 more behind a pair with separate Alertmanagers. A repeated page is better than a lost one, so we undid it. |
| Answer 503 for 75 s, and store nothing | On a real pair of Prometheus 2.42 servers it sent 480 pages for 480 firings, where the old rule sent 510. But a relapse that ended within the wait never paged, though it was delivered for the promised minute. |
| Store it, and answer 503 throughout | Alertmanager tells of no end of what it could not deliver. So a short outage gave no proof, and 7 of 4,000 paged twice. |
| Count a deferred firing as a repeat if no route fits when it is due | A tester's route was wrong for ten seconds, and the firing never paged (ND2). Now only its stored delivery goes: `FiringsTest.itIsStillOwedAWorkflowIfItsStoredDeliveryCouldStartNone`. |
