# F402. A late repeat of an answered firing took a refused one's place

Found by a tester of the fixes, a model.

- **Showed.** A firing got 503, and its relapse ran and resolved. The first was retried, the route changed, and the relapse was delivered once more. That ran under the first one's id, which then never ran.
- **Cause.** The retry had made the first firing the present one. A delivery that is seen after the present firing's start counted as overlapping it, which any later firing is.
- **Fix.** A start time that has had its workflow, and is later than the present firing's, is always a repeat.
- **Test.** `ReroutedFiringTest`, which failed before.
- **Case.** It holds, 1 run of 1.
- **Cost.** In that state, a mended route runs only for a delivery under the present firing's start time.
