# A crowd that had waited was let in at once

A known issue of the [work that is set aside](../set-aside/README.md), whose test failed here too.

- **How it showed.** After 5 s of quiet, a model node that carries 300 workflows a second took 20,000 at once.
- **Cause.** A limit ended 2 s after its last refusal, though `Retry-After` can be 20 s.
- **Fix.** It stays for 22 s, and rises only while it is in use. Without the second half it let in 3,412.
- **Test.** `AdmissionControllerTest#aCrowdThatHasKeptToRetryAfterIsNotLetInAllAtOnce`.
- **Cost.** A second surge within 22 s meets the first one's limit.
