# XR6: a retry waits for a later step's early read that hangs (open)

Found by the tester of the last fixes. It came from our fix of [XR2](XR2.md).

- **Shows.** Every call hangs at a tool with two places and a `timeout` of 30 s. A page that `serial` sends after 5 s leaves after 21 to 65 s. No outcome was wrong.
- **Cause.** A retry is not charged while its workflow's early read holds the free place. That read's own early retry can take the place once more.
- **Why the fix stays.** Without it the step fails, and its page is lost, behind a read that is only slow. Until the tool's `timeout`, the two look the same.
- **Left to try.** Send no early retry while an earlier step retries at that limit, which would halve the worst delay.
- **Test.** `RetryBehindAnEarlyReadTest.andAnEarlyReadThatHangsDoesNotDelayThat`, marked.
