# F24. An input that is given as `null` counts as missing

Found by a tester of the fixes. It came with [U4](U4.md). **It is open.**

- **Showed.** With `{"assignee": null}`, a PATCH left without `assignee`, and a write under `has(input.assignee)` was skipped. The finder's script still shows it.
- **Cause.** The [revised dialect](../dialects.md) takes every input that is `null` for absent, whether the caller gave it or a default did.
- **Test.** `WriteAsGivenTest.anInputThatIsGivenAsNullIsSent` is marked as failing.
- **Why it is open.** No fix has been tried. A submission keeps its input without the defaults, so the two can be told apart.
