# FW4. A tool's restart behind a proxy put unsent writes in doubt

Found by a tester of the fixes to workers.

- **Showed.** Squid allowed tunnels, and the tool's port was closed for 8 s. Each PUT and DELETE waited for a person, though 503 was under `not_applied`.
- **Cause.** The fix of [WI2](WI2.md) took every failed `CONNECT` for a proxy that gives no tunnels, and then distrusted the plain request's 503.
- **Fix.** A 500, 502, 503 or 504 to `CONNECT` counts as no connection, so the write is retried unsent.
- **Cost.** A proxy that states its policy with such a status must be told to allow the tunnel.
- **Test.** `ToolCallerTest.aProxyThatCannotReachTheToolIsNotHandedTheWrite`.
