# WI15. A proxy's password was masked only beside its user

Found by the tester of the connectors (wire).

- **Showed.** A 407 said "worker with password ...", and a tenant's workflow showed it.
- **Cause.** The keyring knew only `user:password` and its Base64.
- **Fix.** It also masks the password alone, but only in errors. From a lead beside it: only the start of a large error is masked, since only that is quoted.
- **Not chosen.** Masking it in replies too. A password may be a common word, and reading a masked value fails a step in any namespace.
- **Cost.** None.
- **Test.** `ToolCallerTest.aProxysPasswordIsMaskedInErrorsButSpoilsNoOutput`.
