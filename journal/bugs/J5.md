# J5. A resolve took a value of the wrong type

- **Showed.** `{"count": "2"}` was accepted, and `if: steps.open.count > 1` then failed the workflow, and each resume.
- **Cause.** Only the presence of a field was checked.
- **Fix.** [What follows is rehearsed](../resolved-outputs.md) on the output. The refusal names the step and the expression.
- **Again.** An expression that also read a later step was hardly judged. It now is, by the kinds of value that the later step may give.
- **Test.** `OutputCheckTest`, `ResolvedOutputTest`.
