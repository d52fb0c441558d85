# KB3. Early reads that filled a server excused too few reads

- **Showed.** On real processes, eight early reads held all places of an undeclared server. Another workflow's optional read used up its retries on 503s. At a server that queues, one with its own `timeout` did too. `serial` mode lost neither.
- **Causes.** A node's report counted only the extra calls that writes wait for, so other nodes heard of no early read until the server was seen full. A node with no recent view judged nothing. And a step's own `timeout` ends before the gate has judged the call.
- **Fix.** Reports count early reads apart. A call that left blind is judged by the next view. An open call answers as its failure would.
- **Left.** See [KB6](KB6.md).
- **Tests.** `EarlyReadsAtAServerTest.evenIfItIsTheFirstToFail` and `EarlyReadsTest.aStepsOwnTimeOutBehindThemIsNotCharged`.
