# F33. A read's wait at its tool's limit counted after a change of leader

Found by a tester of the fixes.

- **Showed.** Four optional reads had queued for 25 s when the coordinators were restarted. Each then failed at its next 503, with 3 of its 15 s used.
- **Cause.** The fix of [K3](K3.md) logged an end that is extended only once a wait is over.
- **Fix.** The log also says since when the read has been in a wait that does not count. A new leader adds that time.
- **Test.** `InheritedRetriesTest.aWaitThatDoesNotCountIsLeftOutThoughItsLeaderNeverSawItsEnd`, which failed before. The original case holds.
- **Cost.** Two more facts for a retry that has to wait.
