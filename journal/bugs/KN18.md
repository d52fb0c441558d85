# KN18. One namespace pushed out others' audit entries

Found by reading the documents, which had made it a limit of promise 3.

- **Showed.** With a full trail of 20 namespaces, a flood from one removed entries of the others until it had 1,001 itself.
- **Cause.** All share one trail of 10,000, and a namespace paid with its own entries only once it had 1,000. It needs those to tell a repeat from a first try.
- **Fix.** From format 5 on, the trail grows instead, until the oldest entry is 30 days old or there are 50,000. `mayHaveForgotten` now looks at every busy namespace, and not only at the busiest.
- **Cost.** Up to five times the trail's memory. Some bound must stay, since 100,000 namespaces cannot each have a share of every coordinator's heap. One namespace adds at most 1,001 to a full trail.
- **Turned down.** A trail in each namespace's file would make every hold rewrite up to 128 MiB. Equal shares would leave each of 10,000 namespaces one entry.
- **Test.** `AuditTrailTest`.
