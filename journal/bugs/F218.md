# F218. Changing the cluster's token put a resend in doubt

Found by a tester of the operator's tools. It came with [F25](F25.md)'s fix.

- **Showed.** In round 1 of a change of token, a page with a secret in its body got a 502, and its worker restarted. The resend was refused, and blamed a secret that had not changed.
- **Cause.** `Originals` keyed its digests with the whole text of the token file, so workers whose files differed at all never had equal ones.
- **Fix.** A worker announces a digest under the token that it presents, and compares under each that it accepts. So a resend also moves the digest to the newer token.
- **Test.** `RotatedSecretTest.itLeavesInEachRoundOfAChangeOfTheClustersToken`, which failed before.
- **Case.** The finder's script completes after 2 calls with one body, in one run.
- **Cost.** While there are several tokens, a resend may take one more digest for each.
- **What remains.** From reading, a write that was last sent under the old token, and is next sent after round 3 has dropped that, cannot be compared. It is put in doubt, and the reason still blames its secret.
