# CO1: an `at_once`'s wait was shown as the tool's time

- **Found by** the tester of the console.
- **Showed.** Ten calls of 1 s, and 7 s of waiting for a person, gave "Tool 8.01 s, Waiting 3 ms".
- **Cause.** The step kept only the sum of its calls' times, which the timeline capped at the step's span.
- **Fix.** From format 5 on it also keeps their overlap, which `CallSpans` works out. Older steps cannot be mended, since their items' times are gone.
- **Test.** `SideBySideTest.aHoldBetweenTwoBatchesIsNotToolTime`.
- **Cost.** A few bytes for each such step.
