# Seed 22879: a word cleared an attempt that came after it

The simulator found it in CI. The oracle was wrong, and the product right.

- **Showed.** "A write that took effect is shown as applied or in doubt", for an item that the step did show as made.
- **Cause.** A restored doubt counts as attempt 1, though no intent names it. The oracle numbers by intents, so the word on that doubt also cleared the real attempt that followed. With a reply that was not JSON, it then passed the item over as harmless.
- **Fix.** A word clears only attempts that are logged. The rule is stricter for it.
