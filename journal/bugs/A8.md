# A8. Secrets reached states in usual spellings

Found by a review of the API and its guards.

- **Showed.** Seven spellings of seven were stored.
- **Cause.** The keyring listed a few fixed spellings, errors were read as UTF-8, and a cursor came back as an argument.
- **Fix.** `Escapes` matches each character as itself or as any URL, JSON or HTML escape. Base64 also covers the URL-escaped value. An error's body is decoded first, and a cursor is masked.
- **Test.** `EchoedSecretsTest`. All 11 of its cases failed before. The original case holds.
- **Cost.** A string that holds `%`, `\`, `&` or `+` is scanned once more for each spelling. That was not timed.
