# A6. `cancel --all` never got past 1,000 doubts

Found by a review of that code, by a model.

- **How it showed.** Three rounds each said "1000 cancelled" of the same workflows.
- **Cause.** A cancelled doubt stays `in_doubt`, so it filled each preview.
- **Fix.** The preview reads each workflow in doubt, and leaves out those that are being cancelled.
- **Test.** `BulkTest`.
- **Case.** `bulk-cancel-stalls` holds.
- **Cost.** One read for each doubt that fits.
