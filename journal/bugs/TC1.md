# TC1. A 404 from before the submission failed a prepared workflow

Found by a tester of the core. The fix of [RC1](RC1.md) caused it.

- **Showed.** Two prepared reads made one request, and got 404. The step failed after the submission with no further call, and nobody was paged.
- **Cause.** The first rejection waited for its copy's end, and a preparation never judges such a one. So it did not count as failed, and passed to the workflow.
- **Fix.** A preparation drops those too when it gives up its calls.
- **Test.** `PreparationTest.norDoesOneThatCameBesideACopyOfItsRequest`.
- **With the fix taken out.** Its test still passes, since a later fix also asks again for any guess that was rejected. With both out, it fails.
- **Cost.** None.
