# VW4: trouble after a submit's 303 started a second job

Found by the tester of clients and connectors.

- **Showed.** The job's address answered 503 for 3 s. Under a limit of one, five jobs ran at once, and none was cancelled.
- **Cause.** The GET after the 303 was a part of the submit, so its failure was the submit's, and the read was tried again.
- **Fix.** If it leads to [a job's address](XP4.md), that GET is repeated, as a poll is, after a 429, a 5xx or a broken connection.
- **Test.** `ToolCallerTest.troubleAfterASubmitsRedirectStartsNoSecondJob`, seen failing. The tester's case now makes one job.
- **Cost.** An address that never recovers now takes the job's whole `timeout`.
