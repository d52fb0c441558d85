# K3. A new leader started `retry_for`, `for` and `every` afresh

Found by the project's own journal, simulator and tests.

- **Showed.** Workflows completed that should have failed, and polls were repeated seconds into a pause of ten minutes.
- **Cause.** Those times were in memory only.
- **Fix.** `RetryLog` keeps each item's end, pause and abandoned attempt, and a poll's round, in the workflow's progress. `for` counts from the step before. A new leader always makes one attempt.
- **Test.** `InheritedRetriesTest`; four of its cases failed before. Both original cases hold. The original case holds.
- **Cost.** Format 3, and a fact when a read first fails, is delayed by 250 ms, or ends a round. In older formats only `for` is kept.
- **What went wrong.** The first record did not name the tool's definition. Seed 1855 then showed a new leader holding a mended tool to the old one's time.
