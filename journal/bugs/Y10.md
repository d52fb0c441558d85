# Y10: files under a directory were passed over in silence

`validate DIR` and `apply DIR` read one level, and only endings in lower case. `test DIR` followed no link. Each exited 0 with no word of a wrong `payments.YAML`,
a subfolder, or a failing test in a linked folder.

Endings now match in any case, and `test` follows links, each folder once. What is still not read is named: a subfolder that holds definitions, a name such as
`triage.yaml.txt`, a definition whose name looks like a test's, and a link that leads nowhere. Hidden files stay unmentioned.

Reading subfolders was the other option. It would have applied `runbooks/archive/` for anyone who follows the last release's docs.

Test: `FoldersTest`.
