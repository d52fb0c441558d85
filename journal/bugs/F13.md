# F13. An upgrade from the first release changes the text of a shared key

Found by the second tester of the operator's tools. **It is open.**

- **Showed.** A key made with `string()` of a large fraction was shared before the upgrade, and paged again after it, within its window.
- **Cause.** The first release wrote such a number with an exponent, and the second does not. A key is stored only as a digest of its text.
- **Test.** `KeyAcrossReleasesTest` is marked as failing.
- **Why it is open.** Either spelling alone breaks the keys of one release. Honouring both means claiming two keys, in two shards, for one write. That was not attempted.
