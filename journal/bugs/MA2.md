# MA2: a worker's expired token still links, behind other expired tokens

**Found by** a model that tested expiry on real processes. 100 tokens expired just before a worker's. A worker that started 3 s after that one's expiry linked with it, and 11 s after the expiry its name was still taken.
The API refused all of them on time, since it looks at the date itself.

**Cause.** Links and names rest on the revocation, and the metadata leader revoked one token every half second.

**Fix.** It revokes up to 256 in each of those rounds. With 1,000 tokens ahead, the worker was refused and the name was free. Tens of thousands that expire in the same second still take a second for each 500.

**Test.** `MetadataLeaderTest.tokensThatExpireTogetherAreRevokedInOneRound`, which failed before.
