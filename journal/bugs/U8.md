# U8. The example searches gave a part of a result as all of it

Found by a model, trying the product as a new user would.

- **How it showed.** A failed shard, a finalized job and cut lists completed their steps.
- **Cause.** The definitions looked only at whether the job had ended.
- **Fix.** Each fails on the signs that its service gives.
- **Test.** `JobExamplesTest`. Its older Elasticsearch replies now have an object as `response`, as real ones do.
- **Case.** `partial-searches` holds.
- **Cost.** A Splunk search of over 1,000 rows, or a CloudWatch query of 10,000, fails.
