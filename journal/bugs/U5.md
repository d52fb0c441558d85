# U5. Resolving as applied defaulted to an output that failed the workflow

Found by a model, trying the product as a new user would.

- **How it showed.** Slack was told that a service was failing again, or the workflow failed for good.
- **Cause.** `null` passed for an output that is read whole, and bulk requests checked nothing.
- **Fix.** `NeededOutput` judges an output for the command line and bulk requests, with what possible sharers read. `--output null`, or `force` in bulk, insists. A single resolve on the server takes any output, as the contract says.
- **Test.** `BulkTest`, `ClientCommandsTest`, `NextStepsTest`.
- **Case.** `resolve-without-output` holds.
- **Cost.** A state in doubt is rendered on a thread of its own.
