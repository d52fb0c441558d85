# A7. A job went on calling a barred host

Found by a review of the API and its guards.

- **Showed.** It polled with fresh secrets, even after its namespace was deleted.
- **Cause.** The limit was looked at only as an order left its coordinator.
- **Fix.** While a job or a paged read lasts, its worker asks one coordinator after another, twice a second. One whose catalog is current answers if the host is barred or the namespace is gone, and no further request is made.
- **Test.** `BarredHostTest`. It uses the new messages, so it was seen failing with a worker that ignores the answer. `HostLimitStories.aLimitStopsAJobThatIsUnderWay` covers the coordinator too; it has passed once, and was not run without the fix. The original case holds.
- **Cost.** A request may still leave for about a second after the change, or while the worker hears no coordinator. The job is not cancelled at its tool.
