# ND2. A deferred firing never paged if no route fitted when it was due

Found by the tester of the fix of [ON1](ON1.md), which caused it. No release had it.

- **How it showed.** A route was wrong for ten seconds, and the firing got no workflow afterwards.
- **Cause.** Its later deliveries passed for repeats.
- **Fix.** Only its stored delivery goes, and the firing is still owed a workflow (8e03b7a5).
- **Test.** `FiringsTest#itIsStillOwedAWorkflowIfItsStoredDeliveryCouldStartNone`.
- **Cost.** None was recorded.
