# J2. A settled doubt went on asking

- **Showed.** After the doubt of [J1](J1.md) was settled, the question stayed until a reload, and the step said "In doubt" for good. The page gave no tool, time or key.
- **Cause.** The page stopped at the stream's end. And nothing kept the word: an entry never changes, and the write was forgotten.
- **Fix.** A history can get postscripts after its end, which the state shows as `resolved_later`. The page asks on while anything is open, and the doubt has the tool, the time and the `Idempotency-Key`.
- **Not taken.** Logging an ended workflow's progress again, since every store relies on one end for each. Nor is the shared key's text shown: only its digest is kept.
- **Test.** `PostscriptTest`, `ExpiryTest`, `TruthTest`.
