# F216. A new leader lost an early read's long Retry-After

Found by reading the code. It came with [K4](K4.md)'s fix.

- **Showed.** A leader was killed 125 s into a pause of 170 s, before the reads' turn. Six of 18 were sent again 44 s early.
- **Cause.** A pause is logged only in its step's turn. Until then only the worker keeps it, and that dropped it after two minutes, or when 32 MiB of results followed.
- **Fix.** A worker keeps refusals apart from results, until their pauses are over, in 8 MiB of their own.
- **Test.** `HeldPauseTest.anEarlyReadsOutlastsTheWorkersOtherResults` and `otherResultsDoNotPushItOut`, which failed before.
- **Case.** None of 18 came early, in one run.
- **Cost.** Up to 8 MiB more at a worker.
- **What remained,** until [the logged table](../pauses.md) replaced this fix. An early read's pause is still lost at a change of leader if its worker is lost too, or, from reading, if the read was dropped while open, as at a `wait`. `HeldPauseTest.anEarlyReadsOutlastsItsLeaderAndItsWorker` shows the first, and is expected to fail. To log early pauses would close that, and was not tried. Nor does a worker keep every dropped read's refusal: it cannot tell a hedge, whose pause a poll must not wait out.
