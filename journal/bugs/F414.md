# F414. A secret that is rotated at a restore puts other bytes under an old key

Found by a tester of the operator's tools.

- **Showed.** The old cluster paged after its backup, with a secret in the body. That secret was rotated, and the restored doubt was resolved as not applied. The page left under its old `Idempotency-Key` with the new secret. The tool answered 422, so the step failed. Nothing was written twice.
- **Cause.** A restored write keeps its key if its arguments and its tool are in the backup, but no secret is.
- **Tried, and undone.** Each such write got a new key when a person freed it. Its test and the finder's script then held. But in the script's control, where no secret changes, the tool could no longer deduplicate, and both pages were sent twice. That is the commoner case, and the worse harm.
- **Why no key is right.** The key should change only if the secret has. The old cluster may have sent the write after its backup, with a secret that nothing records. Only a key that each worker derives from the secret would do. No answer could show that key, and a person needs it to find a write in its tool.
- **Test.** `RestoredSecretTest.oneWithASecretInItsBodyDoesNotLeaveUncheckedUnderTheOldKey` is expected to fail.
- **Fix.** The write keeps its key: if the old cluster sent it, only that can stop a second effect. A 409 or 422 to a write that a person had sent again, with a secret in its bytes, puts it back in doubt. The same can happen with no restore, and is treated alike, except that a 409 is first retried. `RestoredSecretTest` now checks this.
