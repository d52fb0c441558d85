# RP9: a stored error could never be passed

Found by a test against outside services' documented behaviour.

- **Showed.** A tool stored its first answer to each `Idempotency-Key`, even a 500. Every resend got that 500, so the page stayed unsent.
- **Cause.** A write keeps its key through a resolve, which is the right default: it alone stops a second effect if the person is wrong.
- **Fix.** `resolve` takes `new_key`. The order is logged again with the word, so every leader uses the same new key. It needs every sender to have stopped, even with force, since no tool could tell a late attempt from the new one. A 409 or 422 under a new key is not about an earlier attempt.
- **Test.** `WriteKeyTest`, the simulator's people, and `write.pml`, whose `BUG_NEW_KEY_LIVE_SENDER` shows the second effect.
