# `resolve` refused real replies

A tester of the fixes gave each of 1,177 random runbooks the reply on which it completes, and 230 refused it. That was no regression: 76b0e516 refused 308 of the first 1,647.

| Refused for | Verdict |
| --- | --- |
| A text that is joined with `+` inside a list or object, as in `{'a': steps.l.name + steps.w}.a` | A bug. `Trails` takes `+` for a join of lists, and so asked for the text's items. A path that ends at "each item" now asks for nothing. |
| A failure in an `or` or `orValue` whose first side is sure to have a value | A bug. `Foresight` now passes over it, as the evaluator does. |
| A field that is read only with `?` or `has` | Meant, and most of them. A person who leaves out `id` would skip `if: has(steps.w.id)` unawares, as in [Z8](Z8.md). Promise 2 refuses what "lacks what is read of it later", and `force` records it. |
| A field that only some branch or computed index reads | Meant, by the same promise. |

Four rows of `OutputCheckTest.aMemberThatALaterReplyMayKeepOutOfUseIsTaken` show the two bugs. The fixes cost nothing.
