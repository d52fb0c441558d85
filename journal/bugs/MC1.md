# MC1: a waiting submission was answered 401 after it had paged

**Found by** a model, on real processes, with tokens that expired and tokens that were revoked.

**Cause.** With `Prefer: wait`, the token is checked again after the wait, and that check's refusal became the answer. So a submission that had started its workflow looked like one that had been rejected.

**Fix.** The check is part of the wait. If it fails, the answer is the workflow as it was accepted, which shows nothing from after the token's end. The client's next poll gets the 401.

**Test.** `RevocationTest.aSubmissionThatWaitsIsShownAsItBegan`.

**What is left.** An answer with values over 32 KiB is streamed, and still breaks off if the token ends meanwhile.
