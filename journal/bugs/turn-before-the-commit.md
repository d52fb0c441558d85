# The simulator dated an item's turn too late

The rule's fault, in seed 20053978 at `63ba3f55`.

- **Showed.** "A read fails only for a real call's reason", for an item whose pool had no worker.
- **Cause.** The item failed 1 s after its turn, as its `retry_for` asks. Another item's reply had moved the rule's own bound on that turn, so it counted from the earlier step's commit, which came 87 ms after the turn.
- **Fix.** It counts from the record's turn if that is earlier. Every other failure of a read is judged by that, and another rule checks it against the earlier steps' replies.
- **Test.** The seed, in `SimulationTest`.
