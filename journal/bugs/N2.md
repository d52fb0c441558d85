# N2. A refused `apply` left a tool replaced

Found by the tester of clients, a model.

- **How it showed.** Every new DELETE lost its filter.
- **Cause.** Calls of the cluster's own tools were not checked, and a forced tool stayed when its runbook was refused.
- **Fix.** `apply` first checks runbooks against the stored tools, and tools against the allowed hosts. If the cluster refuses one all the same, `Undo` puts back those before it.
- **Test.** `ClientCommandsTest`.
- **Case.** `apply-stops-half-way` holds.
- **Cost.** More reads. What is put back gets a new version. An `apply` that is killed half-way undoes nothing, but steps then fail unsent.
