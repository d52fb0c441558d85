# F43. After a restore, a write went to its tool's old definition

Found by a tester of the operator's tools.

- **Showed.** A restored workflow's write waited for a person. Its tool's `url` was mended, and the write's only attempt went to the old one.
- **Cause.** The doubt gives the old cluster's possible attempt a number, so [C3](C3.md)'s rule took the write for one that had left.
- **Fix.** A write has never left while it has no time of a first release. The doubt no longer sets one.
- **Test.** `RestoreTest.aWriteThatWaitedForAPersonGoesToItsMendedTool`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
