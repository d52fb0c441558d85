# The oracle overlooked a doubt in a failed `at_once`

**Found** by seed 30128: "a write that took effect is shown as applied or in doubt". The product was right.

**Cause.** Item 0 was released to a worker that stalled. The workflow was cancelled, and its step failed with "item 0 in doubt: worker w0 cannot be reached". The worker sent the write 12 s later.
`AtOnceRules` took a `null` reply with nothing sent so far for a failed item, and so never noted that the doubt was shown.

**Fix.** An item that the step's error names as in doubt is judged as a doubt. One that is not named, and takes effect later, still breaks rule 5.
