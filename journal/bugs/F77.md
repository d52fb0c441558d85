# F77. A new keeper forgets how long a token was held

Found by the promises checker, and traced by a tester of the fixes. **It is open.**

- **Showed.** With syncs of 1.2 s and a clean stop, writes that should be 4 s apart came 1.5 to 3.3 s apart. A worker that stalls sends what it was handed closer together too.
- **Cause.** A write holds its token while its intent commits, and only its keeper's memory keeps the bucket from filling. The log runs 1 s ahead of that, and a slower log falls behind.
- **Test.** `LateTokenTest.alsoIfItsKeeperChangesJustThen` is expected to fail.
- **Why it is open.** No fix has been tried. More slack would not cover the first slow commit. A node could tell a new keeper when it last spent a token.
