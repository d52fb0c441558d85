# L5. A firing that was resumed to its end ran again on a new route

Found by a review of that code, by a model.

- **How it showed.** A second page followed the new route.
- **Cause.** A failure was taken as final.
- **Fix.** `Fate` follows the resumes to the last.
- **Test.** `WebhookTest`.
- **Case.** `reroute-after-resume` holds.
- **Cost.** Two reads for each repeat of a failed firing.
