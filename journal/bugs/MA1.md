# MA1: an issuer's EdDSA key signs nobody in

**Found by** a model that tested sign-in on real processes. A JWT that was signed with a published Ed25519 key got 401, with the false reason that the issuer does not publish the key.

**Cause.** Only RSA and ECDSA were accepted, since Nimbus needs another library for EdDSA.

**Fix.** `Signatures` picks the published keys that fit the header, and checks each by its type. The JDK checks Ed25519 and Ed448.

**Test.** `JwtTest.aPublishedEdwardsKeySigns`, which failed before.
