# N7-effect. A read's mended url was ignored if its effect changed too

Found by the tester of clients.

- **Showed.** A running workflow called the dead address until it failed.
- **Cause.** Any change of effect brought back the whole old definition.
- **Fix.** Between the two kinds of read, only the effect is kept.
- **Test.** `RedefinedWriteTest.aReadGoesToItsMendedUrlWithTheEffectThatItHad`. It failed before. Its row of the original case holds.
