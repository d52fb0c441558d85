# G1. A `never_guess` value was guessed through rows

Found by the tester of commit and rollback.

- **Showed.** With `on_item_error: continue`, one person's token was sent for another's workflows.
- **Cause.** A row holds its reply one level down, and copies its item from another step. Neither met the marked path.
- **Fix.** `MarkedValues` follows a mark into a row's output, item and error, through any number of steps. Two more ways into a lesson are closed: a later step's arguments, and an object whose size is asked.
- **Test.** `NeverGuessTest`. Five of its eight cases failed before. The original case holds.
- **Cost.** A step that is fed a marked value is told apart only by a hash of its arguments, so the predictor cannot echo them.
