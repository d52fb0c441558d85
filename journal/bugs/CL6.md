# CL6. A poll's retry for a refused token was spent for good

Found by the tester of clients and connectors.

- **Showed.** A tool twice refused a kept token and the next one, seven good rounds apart. The second time failed the step.
- **Cause.** All rounds of a poll are one read to `SecondChances`, and no success cleared it.
- **Fix.** A success gives the retry back. From a lead beside it: a shared request for a token had the time-out of whichever call began it, so a call that is over four times as patient now makes its own.
- **Cost.** Such a call may fetch one token more.
- **Test.** `TokensTest.eachRoundOfAPollGetsThatOneMoreToken` and `aPatientCallDoesNotDependOnAnImpatientOnesRequestForAToken`.
