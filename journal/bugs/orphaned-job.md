# A dead worker's job is never cancelled (open)

Found by reading the manual's limits, in [a newcomer's trial](../newcomer-0.4.md#the-manuals-limits).

- **Shows.** A worker dies while it follows a job. Another submits the query again, and the first job runs on until the tool ends it. It keeps its place under the tool's limit until its `timeout`, so the cost is load and time.
- **Cause.** [The worker follows a job](../jobs.md#where-to-follow-the-job), and nobody else learns its id.
- **Next.** The worker could tell the leader the id, and the leader order another worker of that pool to cancel it. That takes two new messages, and an id may hold a secret, which must not leave its pool. A worker that dies before the submit's reply would still leave a job behind.
- **Test.** `CutOffJobTest.andAnotherWorkerCancelsTheFirst` is marked.
