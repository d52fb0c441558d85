# RP5: a partial answer passed for the truth

Found by a model that read public reports and the services' own documents.

- **Showed.** VictoriaMetrics's `isPartial` lost a page and resolved another. An Elasticsearch pattern with no index counted as no errors.
- **Fix.** Each example fails on every mark of a partial answer that we found for its service: also shards and clusters that did not answer, and Loki's warning.
- **Test.** `error-triage.test.yaml`, and `JobExamplesTest`. Loki's rule has no test against a real Loki.
