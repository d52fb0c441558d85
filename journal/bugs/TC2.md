# TC2. Raising a read tool's limit threw away its replies

Found by a tester of the core.

- **Showed.** After a new `max_rate` or `description`, each step in its turn made all its calls again, with a fresh `retry_for`. Workflows missed their deadlines.
- **Cause.** A read is named by the digest of its tool's whole definition.
- **Fix.** In a step's turn, a call takes the new name if only limits, `description`, `fresh_for` or `never_guess` have changed. One that has its reply also does for `timeout` and `retry_for`.
- **Not chosen.** To name reads by less of the definition. Workers, older leaders and the log of retries all know the present names.
- **A slip.** At first the step looked only at its first item's call, and so kept later ones that could never be sent again. The test's `timeout` row caught that, and seed 1677 hung until it was mended.
- **Tests.** The last two of `CurrentDefinitionTest`.
- **With the fix taken out.** Both tests fail. So does the `timeout` row with only the slip put back.
- **What stays.** Any other change still starts the step's calls again, so a mended `url` helps at once. A new leader adopts no call that was sent under the old name, and makes it again.
