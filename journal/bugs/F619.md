# F619. Any change of a tool's definition dropped the Retry-After that its reads got

Found by a tester of the operator's tools.

- **Showed.** Nine early reads got 429 with `Retry-After: 150`. Their tool was given a `max_concurrency`, and all were sent again 5 to 10 s into the pause.
- **Cause.** `Pauses` and `Reads.adopt` went by the digest of the whole definition.
- **Fix.** `RequestDigest`, taken out of `KeptOrder`, leaves out the fields that cannot change a request, now also `fresh_for` and `share_for`. `Pauses` goes by it. A new leader takes over a refusal under the workflow's first definition, if the request is still the same.
- **Test.** `HeldPauseTest.itOutlastsAChangeThatLeavesItsRequestAsItWas` and `oneFromItsStepsTurnOutlastsANewLimitAndItsLeader` failed before. `itEndsWithAChangeThatMendsItsRequest` guards the other side.
- **Case.** 9 of 9 came early before, and none after, in one run each. With a rolling restart after the change, none came early in one run of two. In the other, on an overloaded machine, one workflow's read came twice within half a second, and again after 8 s. That looks like a second attempt that was already on its way and succeeded, but the cause was not established.
- **Cost.** One digest for each definition, in a workflow that has had a pause.
- **What remained,** until [the logged table](../pauses.md) replaced this fix. Such a change still ends a guess's pause, and one that is over a minute longer than `retry_for`, where the step then makes an attempt instead of failing at once. `aGuessesOutlastsANewLimit` and `oneThatIsTooLongForItsStepOutlastsANewLimit` show these, and are expected to fail. The new `Call` would have to inherit the old one's refusal, which was not tried. From reading, a new leader also loses a pause that came under a definition that is neither the workflow's first nor the current one, or whose read was still open.
