# F47. A resolve during a change of leader paged again

Found by a tester of the core, and by a tester of clients.

- **Showed.** A shared doubt was resolved as applied, past its window, as a coordinator was killed. A workflow that had shown that doubt sent the page again.
- **Cause.** Only the key's leader knew who waited. Its successor stored the receipt before the sharer had asked again, and by then the key was free.
- **Fix.** A claim shares a receipt if it began to wait within that window, whenever it arrives. A receipt that comes late stays in the store for a day.
- **Test.** `LateResolveTest.aSharerTakesItThoughItsLeaderIsLostBeforeItHears`, checked by mutation, and the store's `ExpiryTest`. The second finder's script holds, 1 run of 1. The first's was not run.
- **What was left.** A newer workflow could take the free key first, which is [F311](F311.md).
