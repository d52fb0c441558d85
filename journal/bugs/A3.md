# A3. A revoked token could still act

Found by a review of that code, by a model.

- **How it showed.** A request whose body came after the revocation made a new admin token.
- **Cause.** The token was checked only when the headers came, and the metadata leader took a vanished token for a tenant.
- **Fix.** It is checked again after the body, for each batch of alerts, each bulk item and each part of a stream, and before a read is answered. `Authority` refuses a command whose token has gone, or is younger than the command.
- **Test.** `RevocationTest` and `RevokedCommandsTest`; five of their six tests failed at db653faf.
- **Case.** `revoked-token-late-body` holds.
- **Cost.** One more hash for each request. A download with an issued token breaks off if its node loses the catalog's lease.
