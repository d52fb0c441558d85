# PC8-cancel: a job's cancel still reached the collection

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** A 307 led `DELETE /jobs/j1` to `/jobs`, where the tool spelt the job's id in its own way.
- **Cause.** The fix of [CA2](CA2.md) kept only the segments that held the id, and none did.
- **Fix.** The last segment must stay, and all must unless the request shows the id as it is.
- **Cost.** Such a cancel follows fewer redirects.
- **Test.** `JobCallsTest.norIsOneWhosePathSpellsTheIdDifferently`.
