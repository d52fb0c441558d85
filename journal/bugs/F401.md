# F401. A refused `apply` undid someone else's change

Found by a tester of the fixes, a model. The first fix of [F611](F611.md) caused it.

- **Showed.** The answer to a tool's `PUT` was lost, and a colleague changed that tool before the retry. The undo then wiped the colleague's definition.
- **Cause.** The undo took the digest in the answer for its own, but an answer shows what is stored by then.
- **Fix.** Only the file's digest, or that of its sorted form, counts as its own.
- **Test.** `RareAnswersTest`, whose new case failed before. It replaces F611's test, which had asserted the wrong rule.
- **Case.** It holds, 1 run of 1.
- **Cost.** None.
