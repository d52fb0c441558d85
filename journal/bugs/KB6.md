# KB6. Early reads fill a server that has never been seen full (open)

- **Showed.** On real processes, 100 early reads of 1 s queued at an undeclared server with four threads. Another workflow's write, with a `timeout` of 10 s, went in doubt behind them. In `serial` mode it took 0.4 s.
  At a server that answers 503 instead, a read with `retry_for: 0s` failed if the 503 came before its node's first view of that server.
- **Cause.** Early reads pass the window until the server is seen full, and no write waits for them.
- **Why it is open.** Until then the server answers as a roomy one does. To keep early reads to the window, or to have writes wait for them, makes a cold start [1.3 to 3 times as long](../extra-calls.md#at-a-server-that-declares-nothing).
  Untried: keep them to the window only where the namespace has a write whose `timeout` is shorter than theirs.
- **Test.** `EarlyReadsAtAServerTest.theyKeepNoWriteInAQueueForLongerThanItsTimeOut`, which is marked.
