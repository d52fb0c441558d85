# ON10. A copy of an old resolved notice ended a later firing

Found by the tester of clients and alerts.

- **Showed.** Three firings had one start time. A copy of the first end closed the third, which paged again.
- **Cause.** To allow for a slow clock, only the latest end was known as a copy.
- **Fix.** Once a span has been seen firing after its start, every end from before that start is a copy.
- **Test.** `FiringsTest.aCopyOfAnyEarlierEndDoesNotEndAFiringThatWasSeenAfterIt`, which failed before.
- **Cost.** If a sender's clock steps back past the span's start during such a firing, its end is ignored.
