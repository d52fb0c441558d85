# A comment, or a variable's name, became the root token

Found while trying configs as people write them, and shown on a real node.

- **Showed.** A token file in the middle of a rotation had the lines `# old` and `# new` above its two tokens. `Authorization: Bearer # new` was then root. So was the text `${FORKLINE_TOKEN}`, from a config whose `token` lacked the `env:`.
- **Cause.** Every line of the file is a token, and any text is one. Only `worker_token_file` refused comments. Since all nodes misread alike, the cluster formed and nothing looked wrong.
- **Fix.** Every file of secrets that a config names refuses a line that starts with `#`. A text field refuses a variable in the spelling of a shell, Kubernetes or a runbook.
- **Not chosen.** Skipping such lines: a node of 0.3 presents its first line, so the two releases would disagree about one file. Filling in `${NAME}` too: a pool's command passes that to its shell.
- **Tests.** `NodeConfigTest.aCommentInTheTokenFileIsNotTakenForAToken`, `VariablesTest.aVariableInAnotherSpellingIsNotTakenForTheValue`.

## The other ways in

A tester then showed on a real node that the fix went by where a token came from. `# new` was still root in a `token` of several lines, and `${FORKLINE_TOKEN}` in a token file, as a template that was never filled leaves it.
`${TOKEN:?unset}` and `$K8S_TOKEN` passed too. One check now sees each line of the token, whether the config, a variable or a file gave it.
`VariablesTest.aGuessableTokenIsRefusedWhereverItComesFrom` failed without it. Other placeholders, such as `changeme`, are still tokens.
