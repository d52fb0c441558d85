# TW1: paged reads with large requests deadlock a worker

**Found by** the tester of clients and connectors. 300 reads with requests of 51 KB and pages of 100 KB stopped for good on a worker with 256 MiB, and it never drained.

**Cause.** Our own `RequestRoom`. A call held it while its reply waited for the replies' room. A later page held the replies' room while its longer request waited for the requests'. Neither wait counts towards a time-out.

**Fix.** A call that holds any of the replies' room takes the room for its next request there too. That covers a job with a large id as well. So the rooms are only taken in one order: requests, replies, values.

**Test.** `CostlyRepliesTest.largePagesWhoseLargeRequestsGrow` hung before the fix.

**Cost.** Such a call's request counts in both rooms.
