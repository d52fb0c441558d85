# SE3. A `never_guess` value was learnt once a tool echoed it

Found by the tester of serial equivalence.

- **Showed.** A step passed Alice's token to a tool whose output copies its argument. After twelve of her workflows, each of Bob's sent that token on as a guess.
- **Cause.** [G1](G1.md) followed a mark into a row's item and error, but took every plain output for clean, whatever had gone into its call.
- **Fix.** In `MarkedValues`, all the output of a step that is fed a marked value is marked. To mark only what reads `args` would miss a server's own echo. The steps are gone through in order, since a chain of 2,000 would overflow the old recursion. `forkline explain` now asks the same class.
- **Test.** `NeverGuessTest.aReplyThatMayEchoAMarkedArgumentIsMarked`, which failed before.
- **Cost.** Nothing that descends from a marked value is guessed, so such a chain runs as in `parallel` mode. What was learnt before is no longer asked for.
