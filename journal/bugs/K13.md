# K13. A new leader freed an inherited write's place too early

Found by the project's own journal, simulator and tests.

- **Showed.** Seeds 6139392 and 6267269 passed a tool's limit.
- **Cause.** The place was held for 2 s and the time-out, though the worker may send for 4 s, or up to 64 s.
- **Fix.** It is held for as long as that attempt can have been given to leave.
- **Test.** `WriteAttemptsTest.aWriteThatLeavesLateKeepsItsPlaceUnderANewLeader` tells both seeds' story in each format, and failed before in the newest. The seeds themselves now mean something else.
