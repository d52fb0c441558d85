# ON1. Behind a pair of Prometheus servers, a relapse paged twice

Found by the tester of clients and alerts, on a real pair with no fault.

- **Showed.** One server saw a relapse, which paged. The other still repeated the last firing's end, which took the relapse out of Alertmanager. Its own start, a minute later, was merged with nothing and paged again.
- **Cause.** `FiringRule` ignored the old end and kept no trace of it. Our model had missed this: its servers saw an outage at the same moment, and sent each end once.
- **Fix.** The open span notes when such an end came. If the firing has not been heard since, a start up to two minutes after its own gets 503 for 75 s at most. By then the first server has spoken again, and shows the overlap. The note is in the spare `Firing.revivedAt`, so the format is unchanged.
- **Tests.** `FiringsTest.aPeerThatRepeatsItsOldEndBeforeItSeesTheRelapseDoesNotPageAgain`, and `FiringRuleTest.aPairThatScrapesAtItsOwnTimesAndRepeatsItsEndsPagesExactlyOnce`.

## Counts

These include the fix of [ON3](ON3.md). Each row is 4,000 outages in `MonitoringModel`, behind a pair. A cell is before / after.

| Evaluation, scrape | Shortest outage or recovery | Faults | Annotation | Repeated | Missed |
| --- | --- | --- | --- | --- | --- |
| 60 s, 60 s | 90 s | No | Yes | 167 / 0 | 0 / 0 |
| 15 s, 15 s | 90 s | No | Yes | 43 / 0 | 0 / 0 |
| 15 s, 60 s | 90 s | No | Yes | 747 / 0 | 0 / 0 |
| 60 s, 60 s | 20 s | No | Yes | 152 / 1 | 52 / 50 |
| 60 s, 60 s | 90 s | No | No | 167 / 85 | 0 / 0 |
| 60 s, 60 s | 90 s | Yes | Yes | 458 / 328 | 115 / 115 |
| 60 s, 60 s | 240 s | Yes | Yes | 546 / 391 | 98 / 100 |
| 15 s, 15 s | 90 s | Yes | Yes | 344 / 289 | 94 / 94 |
| 15 s, 60 s | 90 s | Yes | Yes | 1,060 / 521 | 112 / 114 |

A real pair of Prometheus 2.42 servers, with the default intervals, fed the old rule and the new at once, each through its own Alertmanager 0.25. Each of 120 alerts fired four times for three minutes.
The old rule sent 510 pages for those 480 firings. The new one sent 480, four for each alert. That was one run.

## Cost

A true relapse in this pattern pages up to 75 s later, and not at all if it ends sooner.
Up to 3 outages in 4,000 that had a later start time lost their page. In each trace that we read, the service broke again within two minutes of a page, and one server fired through the recovery. Those are the very deliveries of this bug, so no rule can page for one and not for the other.

## What failed

The first try waited however late the new start was. It saved a few more repeats under faults, but lost more pages, and repeated two more than the old rule in an existing test.
