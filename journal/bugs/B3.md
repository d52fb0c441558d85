# B3. An approval's notice made a false promise

Found by a test in a browser, by a model.

- **How it showed.** It said that no later write is sent until someone decides, and a write was sent.
- **Cause.** The text ignored `on_error: continue` and `deadline`, which the state does not show.
- **Fix.** The notice and the dialog name both.
- **Test.** `TruthTest`, which fails with the old notice.
- **Case.** There is none.
- **Cost.** The countdown is still the step's own, with the deadline named beside it.
