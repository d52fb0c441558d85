# CL5. Masking took a reply past its bound, and broke a link for ever

Found by the tester of clients and connectors.

- **Showed.** A pool's write got 4.18 MB with its secret `elastic` in every row. The gateway closed the link at each report of it, so the step never ended.
- **Cause.** `ReplyReader` checked the size before masking, and `[secret]` is longer than a short secret.
- **Fix.** It checks the size afterwards too. For older workers, a gateway turns an oversized output into the same result, and keeps the link (`ReportBoundsTest`).
- **Cost.** On the cluster's own workers such a read used to pass, and now fails. Give its tool an `output`.
- **Test.** `EchoedSecretsTest.aReplyThatItsMasksTakePastTheBoundIsTooLarge`.
