# F503. A non-breaking space after a colon or a dash made text of a field

Found by reading 627 retyped copies of the example files, with other encodings, spaces and punctuation.

- **Showed.** After `kind:`, the first error said that `kind` was missing. As the only field of an argument, such a line was taken in silence for a string.
- **Cause.** Only the two ends of a word were checked for that space.
- **Fix.** It is refused after a word and a colon, or a dash, at the start of unquoted text.
- **Test.** `LostTextTest.aNonBreakingSpaceIsNotTakenForAPlainOne`, whose last two rows fail without the fix. A first try repeated the check that was already there, and gave two errors for one slip.
- **Also.** Every other copy was read like its original, kept its changed text as written, or was refused with the cause.
