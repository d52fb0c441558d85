# Z5. A firing ran under the id of an earlier one that had been refused

Found by a review, by a model.

- **Showed.** Firings came in the order 3, 1 (refused by a quota), 3, 2, 1. Firing 2 ran under the id of 1, and 1 got a 200 and never ran.
- **Cause.** An earlier start time replaced a resolved firing, and the ids that were kept for each start time were then mixed up.
- **Fix.** An alert has one span, which only moves forward, and an id is made of the start time of the delivery that proposes it. Firings 1 and 2 get 503, as copies from before the end of 3.
- **Test.** `FiringsTest.aCopyFromBeforeTheEndNeverPagesUnderAnyOfItsStartTimes`, and `ReroutedFiringTest`.
