# Y16. Small refusals of ordinary input

- **Showed.** A Latin-1 byte failed a whole log, a wait until a past time failed its workflow, Sentry's last `Link` was followed for ever, `expires_in: -1` was no token, and a secret in UTF-16 was "missing". `default: 2.0` was no integer, and a config's error did not name the quotes around a number.
- **Cause.** Each reader was stricter than what it meets.
- **Fix.** With `replies: text` a stray byte reads as U+FFFD. The others work as their authors meant, and a secret's file that cannot be read has its own error.
- **Test.** One each in `ReplyReaderTest`, `StepsTest`, `PagesTest`, `TokensTest`, `SecretsTest`, `OptionalInputsTest` and `NodeConfigTest`, which failed before.
