# SE2: `resolve` ignored the replies that an `at_once` already had

Found by the tester of the core. Item 0 was in doubt and item 1 had replied. An output that could not be added to that reply got 200, and the next step failed.

- **Cause.** The check took items to settle in order. It filled every later place with the person's own output, and took every earlier place for known.
- **Fix.** It gets each settled row by its call, and knows which rows are open. That also ends two wrong refusals: of an output whose sought item is a later one, and of one that was made to stand for an earlier item that is still open.
- **Test.** The first four stories of `GroupDoubtsTest`, which all failed before.
- **Cost.** None.
