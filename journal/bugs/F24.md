# F24. An input that is given as `null` counts as missing

Found by a tester of the fixes. It came with [U4](U4.md). **A part is open.**

- **Showed.** With `{"assignee": null}`, a PATCH left without `assignee`, and a write under `has(input.assignee)` was skipped.
- **Cause.** The [revised dialect](../dialects.md) takes every input that is `null` for absent, whether the caller gave it or a default did.
- **Fix.** Only an input that is declared with `default: null` counts as absent.
- **Test.** `WriteAsGivenTest.anInputThatIsGivenAsNullIsSent`, which failed before. The finder's script holds, 1 run of 1.
- **Open.** `input[?name]` with a computed name still drops every `null`, since that function cannot see the declarations. Its story is marked as failing. Nor can a caller give `null` on purpose to an input whose default it is.
