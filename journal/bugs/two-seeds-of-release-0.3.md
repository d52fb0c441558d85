# Two seeds that failed on 4cd04b30

## 600299577: a read kept a place that it would never use

- **Showed.** Every workflow that needed a tool with one place hung for good.
- **Cause.** The product. An early read's worker was lost, so the read queued again. Its first attempt then timed out after all, which left it waiting for its turn. It was granted the place and kept it, and its turn never came, since the step's arguments had changed.
- **Fix.** Early reads no longer queue. And any read that will not send now leaves the queue, such as one whose failure is being judged.
- **Tests.** `DroppedReadTest.anEarlyReadThatTimesOutAtALostWorkerLeavesNoPlaceTaken`, and `CopiesAcrossShardsTest.aReadWhoseFailureIsJudgedKeepsNoPlaceAtItsTool`.

## 600185270: a false alarm about `retry_for`

- **Showed.** A step with a `retry_for` of 1 s made attempts for 1.8 s.
- **Cause.** The check. A deposed leader heard two failures, which no log could take, so its successor began the time anew. A step may fail later for the cluster's own delays. The rule allowed for that under stalls of the log, but not for a leader that acts on.
- **Fix.** The rule counts an earlier leader's failures only if it still led 250 ms after its last attempt left.
- **Test.** `DroppedReadTest.failuresThatOnlyADeposedLeaderHeardUseNoRetryTime`.
