# Q10. A bulk resolve repeated a write that it had not listed

Found by the tester of the operator's tools, a model.

- **How it showed.** A decision for one runbook paged again for another.
- **Cause.** A sharer passes the word on to its sender, and the preview did not know whose write it was.
- **Fix.** A sharer is listed, and resolved, only with its sender. The others are shown as left out.
- **Test.** `BulkTest`.
- **Case.** `bulk-decision-reaches-past-its-list` holds.
- **Cost.** One read for each item.
- **What went wrong on the way.** Its first run broke, because an empty list printed no code. It does now, when something is left out.
