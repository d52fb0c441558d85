# `--prune` deleted the definitions of a submodule that was not checked out

A tester's lead.

- **Cause.** Git leaves such a submodule as an empty folder, and `-R` read nothing from it without a word.
- **Fix.** An empty folder counts as left out, so `--prune` refuses. Git makes no other empty folder.
- **Test.** `FoldersTest.withRAnEmptyFolderIsNamedSinceItMayBeASubmodule`.
