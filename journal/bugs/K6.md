# K6. Tokens of a slow `max_rate` were lost

Found by the project's own journal, simulator and tests.

- **Showed.** One refused guess drew a whole bucket to a node, which then died. A change of keeper lost a token in 1 of 300 seeds.
- **Cause.** Spares were lent for 10 s, from the whole level. A grant that came after the next keeper's was dropped.
- **Fix.** A node gets one rare spare at most, from the upper half, for 0.5 s. Since rare tokens are now logged ([K8](K8.md)), those of an overtaken grant or report can safely be given back.
- **Test.** `UnusedTokenTest`, which now wants all six tokens in all 300 seeds, and fails with either part taken out.
- **Cost.** Fewer guesses at slow tools. A token is still lost if a node dies between its entry in the log and its use.
- **What went wrong.** One seed still lost a token after the first fix, because the report that returned it was overtaken.
