# A long poll ended when only a group's doubts had changed

The tester of the core read this in the code. The manual says that it waits while the status is that of `while`.

- **Cause.** A leader answers then on purpose, for event streams, and a client's poll is the same request.
- **Fix.** The node that was asked asks again, for the rest of the wait. That works with an older leader too.
- **Test.** The API's `GroupDoubtsTest.aLongPollOutlastsAChangeOfDoubtsThatLeavesTheStatus`, which failed before.
- **Cost.** The Java client's `watch` had leant on the early answer. It now asks each second while a state has `doubts`.
