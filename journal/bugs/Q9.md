# Q9. `certs` made certificates that no node accepted

Found by the tester of the operator's tools, a model.

- **How it showed.** After a change of authority it exited with 0.
- **Cause.** The old key signed in the new certificate's name.
- **Fix.** The signature is checked before anything is written.
- **Test.** The transport's `AuthorityTest`.
- **Case.** `certs-after-a-new-authority` holds.
- **Cost.** None.
