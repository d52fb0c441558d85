# M5. With TLS, a slow wall clock shut a coordinator out

Found by the tester of the replicated core, a model.

- **How it showed.** A node a week behind never joined.
- **Cause.** Certificates were dated back by one day.
- **Fix.** They are dated from 1970, and the error of a failed link names the clocks.
- **Test.** The transport's `AuthorityTest`.
- **Case.** `wrong-clock-with-tls` holds.
- **Cost.** Certificates of earlier releases keep their date until the authority is changed.
