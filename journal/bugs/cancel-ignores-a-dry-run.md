# A cancel with `dry_run: true` in YAML cancelled

- **Found** by following a tester's lead, on a real cluster.
- **Cause.** A cancel takes any body, and looked for that field only in JSON's quotes.
- **Fix.** It knows the field in YAML, in a form, and as `dryRun` too.
- **Test.** `MistakenRequestsTest.aFieldInTheWrongPlaceChangesNothing`.
- **Cost.** None.
