# RP11: ordinary replies and inputs failed a step, or asked a person

Found by a model that read public reports and the services' own documents.

| Showed | Fix | Test |
| --- | --- | --- |
| AWS's 400 `ThrottlingException` failed a read. | A tool with `aws` takes AWS's throttling codes like a 429. | `JobExamplesTest` |
| PagerDuty refused a key of over 255 characters, and an event of over 512 KB. | The example shortens the key with the new `hash.sha256`, since cut keys could merge two alerts. It cuts large details. | `OnCallTest` |
| Slack's documented refusals became doubts. | The example knows all that Slack lists. Any other error is still unknown. | `error-triage.test.yaml` |
| XML that named its encoding only in its first line failed a read. | That counts where no byte order mark or `charset` does. | `ReplyReaderTest` |
