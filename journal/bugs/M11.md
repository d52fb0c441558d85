# M11. A founder's early disk uses up its farewell

Found by the tester of the replicated core, a model.

- **How it showed.** One coordinator was dead, and the founder came back from SIGTERM with its first disk. The shard waited for the dead one.
- **Cause.** The questions that a sole replica asks before it starts took the farewell, so the real incarnation got none.
- **Fix.** Those questions leave farewells alone. They can only show that the disk is old.
- **Test.** `FarewellTest.aFoundersEarlyDiskDoesNotUseUpItsFarewell`, which failed without the fix.
- **Case.** `replicas/founder-burns-its-farewell.mjs` held.
- **Cost.** None.
