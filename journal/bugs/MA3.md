# MA3: one unreadable key keeps a withdrawn key alive

**Found by** a model that tested sign-in on real processes. An issuer replaced its key, and also published an encryption key on a curve that Nimbus does not know.
The withdrawn key went on working and the new one got 401, since every later fetch failed.

**Cause.** The set was parsed as a whole, so one key's flaw passed for an outage of the issuer.

**Fix.** Each key is parsed alone, and one that cannot be read is left out, as RFC 7517 asks. A reply with no list of keys is still an outage.

**Test.** `JwtTest.aKeyThatCannotBeReadKeepsNoWithdrawnKeyAlive`, which failed before.
