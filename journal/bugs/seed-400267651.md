# Seed 400267651: a stopped resume took an old write for its own

Found by the simulator, in one of 300,000 new seeds. It came from our fix of [CR1](CR1.md), and was never released.

- **Showed.** Two members of a group had one key. One completed, and the other failed. The resume ran out of time before the key's shard answered, and showed that member as completed by a write whose window had ended 36 s before. It sent nothing.
- **Cause.** A stopped member takes the reply of a twin in its batch, and an inherited twin counted.
- **Fix.** Only a twin that completed in this run counts. The member now fails as unsent, and another resume sends it.
- **Test.** `EqualKeysTest.aResumeThatIsStoppedSharesNoWriteThatItInherits`, seen failing.
- **Cost.** None.
