# A crash loop voided a mark

- **Showed.** The tester killed a coordinator four times, a few seconds apart, with another dead. In one try of three, every shard then waited for the dead one. Nothing was lost.
- **Cause.** By reading, since the logs were gone: a cold process took over 250 ms to deliver its first stamp, which so looked like an image's. It then polled, which makes it a start without the mark, and died before it showed the mark again.
- **Fix.** The peer answers a stamp that is only late with "busy", and a start shows its mark up to five more times before it first polls.
- **Test.** `MarkTest.aStartThatDiesAfterItsFirstQuestionLeavesTheMarkValid`.
