# GX2: the last chance emptied a queue that was moving

Found by the tester of [XR5](XR5.md)'s fix, which caused it. It was never released.

- **Showed.** A pager with five places got 460 pages with `deadline: 40s`, and its 429s had a `Retry-After`. 77 to 91 were lost, against 62 to 72 before that fix.
- **Cause.** Every queued call left in its last tenth, met a full tool, and was told to wait past its deadline. The pager then stood half idle.
- **Fix.** The last chance is given only while more attempts are refused than answered. At a tool that is merely full, the learned limit settles where one in three is.
- **Test.** `RefusedWorkflowTest.butNotFromAQueueThatTheToolIsServing`, seen failing. The tester's case now loses 49 to 58, on cores that were less busy, and the pager is full to the end.
- **Cost.** A page amid refused workflows gets no last chance if most of the tool's calls succeed.

## In 0.4

[The queue is gone](../no-invented-queue.md), and `RefusedWorkflowTest` with it.
