runbook: job-failed
definitions: [../tools, ../runbooks]
tests:
  - name: a pod without a log hides no other pod's error
    input: {namespace: shop, job: invoices}
    replies:
      job:
        status: 200
        body: {status: {conditions: [{type: Failed, status: "True", reason: BackoffLimitExceeded}]}}
      pods:
        status: 200
        body:
          items:
            - metadata: {name: invoices-a, creationTimestamp: "2027-01-15T08:00:00Z"}
            - metadata: {name: invoices-b, creationTimestamp: "2027-01-15T08:05:00Z"}
            - metadata: {name: invoices-c, creationTimestamp: "2027-01-15T08:02:00Z"}
      logs:
        - args: {name: invoices-a}
          status: 200
          body: |
            {"level": "error", "msg": "retrying"}
            {"level": "error", "msg": "ledger is locked"}
            {"level": "info", "msg": "stopping"}
            exit status 1
        - {args: {name: invoices-b}, status: 404}
        - {args: {name: invoices-c}, status: 200, body: "Killed\n"}
      report: {status: 200, body: {ok: true, channel: C1, ts: "1.2"}}
    expect:
      output: {posted: true}
      writes:
        - tool: slack
          args:
            channel: "#batch"
            text: |-
              Job shop/invoices failed: BackoffLimitExceeded
              invoices-b: no log (HTTP 404)
              invoices-c: no error in its log
              invoices-a: ledger is locked

  - name: the report goes out though the pods cannot be listed
    input: {namespace: shop, job: invoices}
    replies:
      job: {output: {succeeded: false, failed: true, reason: DeadlineExceeded}}
      pods: {status: 500}
      report: {status: 200, body: {ok: true, channel: C1, ts: "1.2"}}
    expect:
      writes: [{tool: slack, args: {text: "Job shop/invoices failed: DeadlineExceeded"}}]

  - name: a Job that has since succeeded is not reported
    input: {namespace: shop, job: invoices}
    replies:
      job: {status: 200, body: {status: {conditions: [{type: Complete, status: "True"}]}}}
    expect: {output: {posted: false}, writes: []}

  - name: nor is one that runs again
    input: {namespace: shop, job: invoices}
    replies:
      job: {status: 200, body: {status: {active: 1}}}
    expect: {output: {posted: false}, writes: []}

  - name: nor is one that was deleted
    input: {namespace: shop, job: invoices}
    replies:
      job: {status: 404}
    expect: {output: {posted: false}, writes: []}
