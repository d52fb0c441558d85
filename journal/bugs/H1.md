# H1. YAML cut a value at ` #`

Found by the tester of connectors.

- **Showed.** `idempotency_key: ticket #${{ input.ticket }}` gave all incidents one key, and only the first was paged.
- **Cause.** A lost word was looked for only under a few keys, and an anchor was judged by where it stood.
- **Fix.** It is refused in every field that takes free text, under `x-` keys, in test files and anywhere in an input file. A comment that starts with a placeholder is refused everywhere. Fields such as `timeout`, and a node's config, keep their comments.
- **Test.** `LostTextTest`, which failed with the old list of keys. The original case holds.
- **Cost.** The loss cannot be seen in a stored definition, so the files must be validated and applied again.
