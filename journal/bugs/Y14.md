# Y14. S3 refused a key with slashes

- **Showed.** With `encode_slashes`, a nested key got `SignatureDoesNotMatch`.
- **Cause.** `%2F` was signed as it was sent, and S3 signs the bare slash.
- **Fix.** The canonical path has bare slashes for S3. It was checked against a stand-in, not against AWS.
- **Test.** A row of `TokensTest.awsSignsWhatATargetMeans`, which failed before.
