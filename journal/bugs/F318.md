# F318. A restored write that was resent was dated by the restore

Found by the model that worked on [G4](G4.md), and on real processes by a tester of the operator's tools. It came with the fixes of G4 and [F45](F45.md).

- **Showed.** A cluster of the second release was restored, and a keyed page was resolved as not applied, resent and put in doubt. After an upgrade and an `applied`, another workflow paged again, 50 s into a window of 90 s.
- **Cause.** That release keeps `firstAt` after a resolve, so the resend looked like a write that only the old cluster had sent.
- **Fix and test.** [G4](G4.md) has them. The story in `OlderDoubtsTest` failed without the fix.
- **Case.** The tester's script holds, 1 run of 1.
