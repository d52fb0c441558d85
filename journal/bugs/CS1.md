# CS1: a poll's early first round is missing from its timeline

**Found by** a model that tried the console in Chromium.

**Cause.** A poll of several rounds was recorded as sent at its turn, and as guessed only if its last round was.

**Fix.** The record has the first round's time and guess, and how much of it lay before the turn. That cannot be worked out, since the round may end long before the turn.

**Test.** `FiguresTest.aPollsEarlyFirstRoundCountsAsSaved`.
