# F611. Through an older node, a refused `apply` was not undone

Found by a tester of the clients, a model.

- **Showed.** Against the last release, a tool whose body had unsorted keys stayed changed, and the command said that someone else had changed it.
- **Cause.** The undo compared the stored digest with the file's, but that release stores the keys sorted.
- **Fix.** It also accepts the digest of the file's sorted form. A first fix took the digest in the answer to its own change, which caused [F401](F401.md).
- **Test.** `RareAnswersTest`, which fails without the fix.
- **Case.** It holds, 1 run of 1.
- **Cost.** None.
