# MD2: a definition under a test's name was pruned in silence

- **Symptom.** A definition's file was renamed to `load_test.yaml`. `--prune` refuses that, but not if the file also had a mistake. It then took the definition for deleted.
- **Cause.** A file counted as defining something only if it was valid when read alone. One that includes another file's runbook never is.
- **Fix.** It counts if any of its documents has a definition's `kind`. `FoldersTest` has the case.
- **Left.** Such a file that is not YAML at all still passes for a test.
