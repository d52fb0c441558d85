# C9. Three smaller untruths of the core

Found by a review of the decision core.

- **Showed.** A poll outlived `for` across leaders. A prepared call's refusal failed the workflow that adopted it. `needed_output` could be another row's.
- **Cause.** For the first, see [K3](K3.md). Only calls that had already failed were dropped at the submission.
- **Fix.** A refusal of a call from before the submission is asked for again. The third row was fixed with [U5](U5.md).
- **Test.** `InheritedRetriesTest` and `RetryTimeTest.aPreparedCallThatIsRefusedAfterTheSubmissionIsMadeAgain`, which failed before.
- **Cost.** None known.
