# A late worker let a job run far past its time-out

**Fixed.** It cost time and load on the tool, and no right answer.

- **Showed.** `forkline faults --pool`, at a load average near 190, counted 2 of 83 jobs as abandoned with no worker lost.
- **Traced.** From the record alone, which has no polls. Both were among the jobs that the rig never finishes, and had a time-out of 3 s. They were submitted again after 16.6 and 9.9 s. Two more such jobs were cancelled after 7.7 and 3.7 s.
  All four ended within 2 s of each other, as the load fell. So their clocks had stood still. The pool had no part in it.
- **Cause.** A time-out leaves out the worker's stalls and waits, and a thread that is always 25 ms late is always stalled. That suits one request, whose reply may lie unread. But a job runs on at its tool, and its polls were paced by the same clock.
  `ReplyRoom` also counted a stall during a wait twice, so that clock could go backwards.
- **Fix.** `JobClock` counts a delay once a later poll has found the job running, and a pause between polls ends in real time. A stall counts once.
- **Not chosen.** Real time alone would time out a job that had finished while its worker was paused.
- **Tests.** `ToolCallerTest.aJobTimesOutAlthoughItsWorkerIsAlwaysLate`, `aPauseOfItsWorkerDoesNotTimeAJobOut` and `StallsTest.aStallDuringAWaitCountsOnce`. All failed before.
