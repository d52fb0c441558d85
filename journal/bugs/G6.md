# G6. A worker's pause lost notices

Found by the tester of commit and rollback.

- **Showed.** Of 16 notices, those given to a worker that stood still for 15 s were never sent.
- **Cause.** A notice in doubt was forgotten at once, so the worker's later word that it had sent nothing found no write.
- **Fix.** A notice is kept while it has a silent sender, for up to a day. It is listed meanwhile, and can be resolved.
- **Test.** `LastingDoubtTest.aNoticeThatASilentWorkerNeverSentIsSentOnceItSaysSo`, which failed before. The original case holds.
- **Cost.** A notice whose worker has vanished without a trace is reported as lost a day later, where it was after 7 s.
