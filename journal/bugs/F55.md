# F55. Wrong guesses used up a poll's time

Found by a tester of clients and connectors. It is what remained of [F36](F36.md).

- **Showed.** Four wrong guesses filled a server for 15 s. A poll with `for: 10s` got one look there, and a healthy service was rolled back.
- **Cause.** The crowded-out attempts were left out of `retry_for`, but not out of `for`.
- **Fix.** A poll's end moves by that time. Its number of rounds is bounded as before. The move is logged with the round, for a new leader.
- **Test.** `RetryTimeTest.norAnyOfAPollsTime` and `InheritedRetriesTest.aPollKeepsTheTimeForWhichGuessesCrowdedItOut`, which fail without the fix.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** A stored field of format 3.
