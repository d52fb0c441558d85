# CA5. A DELETE left with an empty filter

Found by the tester of calls to tools.

- **Showed.** `args.labels.join(',')` of an empty list sent `labelSelector=`, which selects everything.
- **Cause.** `Omissions` knew nulls and empty lists, but not empty text. It also never saw a job's cancel, whose tool is a read.
- **Fix.** Blank text in a DELETE's query fails the step unsent, unless the tool spells it and also gives it when the arguments' empty values are filled in. A cancel by PUT, PATCH or DELETE is judged like a write.
- **Not chosen.** The same rule for every write. An empty field of a form is common, and a stored runbook would lose its page.
- **Cost.** A DELETE that meant to pass on empty text needs a change of its tool.
- **Test.** `OmissionsTest.emptyTextFromTheArgumentsStopsOnlyADelete`, `JobCallsTest.aCancelLosesNoFilter`.
