# RP4: one namespace's alert silenced another's outage

Found by a model that read public reports and the services' own documents.

- **Showed.** `upstream-outage` took the names of services and pods to be unique. So did the pager's keys in three other examples.
- **Fix.** Queries, keys and Loki's streams name the namespace. The silence and its shared key have all of the alert's labels.
- **Cost.** A route that prepares `upstream-outage` must list Prometheus's external labels, or nothing is adopted.
- **Test.** `examples/tests`, for `upstream-outage` and `error-triage`.
