# Z7. A short secret was shown

- **Showed.** A tool echoed a secret of five characters, and the workflow's state held it.
- **Cause.** Secrets of under six characters were left in replies, since they turn up by chance.
- **Fix.** One is masked [as a whole value, and as it was sent](../replies-by-definition.md). A wholly masked key may now hide a key of any length.
- **Test.** Two in `EchoedSecretsTest` and one in `MasksTest`, which failed before.
