# PC8: two earlier fixes had missed some inputs

The tester of pools and connectors, a model, reported them under one id. Its report was not kept, so this page has only the parts that commits name.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A 307 led a job's cancel from `/jobs/j1` to `/jobs`. | [CA2](CA2.md)'s fix looked for the job's id, which this tool spelt in its own way. | [PC8-cancel](PC8-cancel.md), in 367374d4 | `JobCallsTest.norIsOneWhosePathSpellsTheIdDifferently` |
| `input[ "service" ]`, `json.encode(input)` and `args.service` passed for constant keys. | [ON4](ON4.md)'s fix knew fewer shapes of an expression. | `BareExpressions` refuses those too, since 774400c4. | `BareExpressionsTest.aKeyThatOnlyLooksComputedIsRefused` |

**Cost.** Such a cancel follows fewer redirects, and a constant key cannot have those shapes.
