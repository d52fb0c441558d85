# F84. A leader that had resigned led the same term again

Found by CI: `RandomFaultsTest` saw "term 3 was led by a and then by a", in seed 102. Nothing was lost.

- **Cause.** A caller that had just been deposed asked for an append in term -1, which `Driver` also uses for "no term". That passed its check, failed, and resigned -1, which erased the real resignation while Ratis still led. The run's log does not show that, but the test gives the same message.
- **Fix.** No term is neither led nor resigned, and resignations take turns.
- **Test.** `ResignedTermTest`, which failed before.
- **Wrong guesses.** A wiped founder that had been refilled only as far as the entries in which it was alone. That would have lost entries too.
