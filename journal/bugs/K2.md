# K2. Long polls could stop a coordinator

Found by the project's own journal.

- **How it showed.** 90,000 polls on one connection ended a node with 256 MiB, in one run of five.
- **Cause.** Streams were bounded only for each connection.
- **Fix.** `OpenRequests` bounds the memory of open requests, headers included, and apart from them that of polls and event streams. One namespace gets four fifths at most. Past it the answer is 503. A leader has no bound of its own, beyond the sum of what the nodes admit.
- **Test.** `GreedyClientsTest`.
- **Case.** `long-polls-fill-the-heap` holds, with 79,088 refused. That case seldom failed, so `long-polls-with-headers-fill-the-heap` was written: db653faf exits after 8,901 polls, and the fix holds (one run each).
- **Cost.** About 200,000 polls for each node with 4 GiB.
