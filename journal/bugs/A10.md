# A10. A tenant passed a hold by calling its tool a read

Found by a review of that code, by a model.

- **How it showed.** Under a runbook's or a namespace's hold, the page went out as a read.
- **Cause.** `Authority` refused only a change from write to read, under holds of the tool itself.
- **Fix.** Under a hold of the cluster's admin, a tenant cannot define or change a read tool that the hold or the held runbook reaches, nor give a held runbook another read tool.
- **Test.** `HoldsTest`.
- **Case.** `tenant-passes-hold` holds.
- **Cost.** While such a hold lasts, only the cluster's admin can mend those read tools.
