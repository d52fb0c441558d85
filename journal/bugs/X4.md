# X4. Guesses cost a confirmed call its result

Found by a stress test.

- **Showed.** Three guesses filled a server of four slots. A write ended in doubt, and a read failed.
- **Cause.** A write waited for 3 s at most, and a read's refusals used up its `retry_for`.
- **Fix.** The write waits until the guesses have left, overdue ones too, on whichever node. Its node first fetches a view of the server. A read that is crowded out keeps its time, for up to a minute.
- **Test.** `CrowdedServerTest`, whose waits failed against the first fix, and `RetryTimeTest.attemptsThatGuessesCrowdOutUseNoneOfItForAMinute`. The original case holds.
- **Cost.** A page with no deadline ([F40](F40.md)) can wait for as long as a guess takes, at a server near its highest load so far. A write to an idle server waits for one exchange of messages.
- **What went wrong.** Removing the 3 s was not enough, since slow guesses became overdue and stopped counting. Stopping all guesses after a crowded-out read let one dead path take a gateway's guesses, so that was dropped. `lab sweep` then showed [F62](F62.md).
