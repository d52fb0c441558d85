# CO11: the Tools page showed a limit that does not apply

- **Found by** the tester of the console.
- **Showed.** After a few 500s, a write tool had "1 open (found)".
- **Cause.** That is its server's window, which only guesses keep to.
- **Fix.** A write tool does not show it, and a read tool says whom it is for.
- **Test.** `SideBySideTest.aWriteToolShowsNoLimitThatOnlyGuessesKeep`.
- **Cost.** None.
