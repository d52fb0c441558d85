# The grant of one shared key sent a write under another

Found by reasoning about the fixes.

- **Showed.** Only in a story: after a new leader had evaluated another `idempotency_key`, the old key's grant let the write leave while its new key was taken.
- **Cause.** Grants, and news of a key, were matched by the write's id alone.
- **Fix.** They are matched by the key too. A grant of a key that the step no longer wants is given back.
- **Test.** `BegunStepTest.theGrantOfOneKeySendsNoWriteUnderAnother`, which failed before. There is no case on real processes.
