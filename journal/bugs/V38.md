# V38: a shared key outlasted its window after its leader had stood still

Found by the checker's whole run, in 2 cases of 1,636.

- **Showed.** A key with a window of 3 s was shared 8.4 s after its tool's reply, so a page was skipped.
- **Cause.** The reply was dated by the report's age as it left the worker. Its time in a socket or a mailbox was not counted.
- **Fix.** Time in the mailbox is added to the age. If the date is still over 0.2 s later than the release and the tool's time explain, `LateSuccess` asks the worker again, for 0.5 s at most. Each report gives a moment by which the reply had come, and the earliest counts. Nothing new is sent or stored.
- **Test.** `LateReportTest`, seen failing, and `LeaderShellTest`. The marked test had no worker, so no fix could pass it. The new one has a real `WorkerState`.
- **Cost.** One more round trip for such a write, or 0.5 s if its worker has gone. If the leader is lost too in that time, the write is in doubt.

A lone coordinator was stopped for 1.8 s as 20 writes arrived, ten times, with a window of 1 s.

| Option | Keys shared late, of 200 | Verdict |
| --- | --- | --- |
| As it was | 42 | |
| The worker's clock in the report | Reasoned only | Our first guess. After a pause the leader's reading of that clock is as stale as the report. An older reading frees the key early if the worker's machine has slept since. |
| Log the success, and mend its date before the key's shard hears | 0 | It holds no step up. But a leader that is deposed for its pause can log the first date and not the second. |
| Keep the success out of the log until it is dated | 0 | Chosen. To the rest of the leader it is only a slower network, and a next leader asks afresh. |

## The second fix

That left the time until a paused worker reads its reply, and a delay that both reports suffer. A resend to a tool that deduplicates had the same effect.
[Two bounds](../two-bounds-of-a-window.md) replaced `LateSuccess`, and ended all three. `LateReportTest` and three planted bugs test them.
