runbook: job-failed
definitions: [../tools, ../runbooks]
tests:
  - name: a pod without a log hides no other pod's error
    input: {namespace: shop, job_name: invoices}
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
              invoices-c: Killed
              invoices-a: ledger is locked

  - name: it takes the alert's job_name, and reads the container that failed first
    input: {namespace: shop, job: kube-state-metrics, job_name: invoices}
    replies:
      job: {args: {name: invoices}, output: {succeeded: false, failed: true, reason: BackoffLimitExceeded}}
      pods:
        status: 200
        body:
          items:
            - metadata: {name: with-sidecar, creationTimestamp: "2027-01-15T08:03:00Z"}
              spec: {containers: [{name: proxy}, {name: app}]}
              status:
                containerStatuses:
                  - {name: proxy, state: {terminated: {exitCode: 137, finishedAt: "2027-01-15T08:04:30Z"}}}
                  - {name: app, state: {terminated: {exitCode: 1, finishedAt: "2027-01-15T08:04:00Z"}}}
            - metadata: {name: with-init, creationTimestamp: "2027-01-15T08:02:00Z"}
              spec: {containers: [{name: app}]}
              status:
                initContainerStatuses: [{name: migrate, state: {terminated: {exitCode: 1}}}]
                containerStatuses: [{name: app, state: {waiting: {reason: PodInitializing}}}]
            - metadata: {name: pruned, creationTimestamp: "2027-01-15T08:01:00Z"}
      logs:
        - args: {name: with-sidecar, container: app}
          status: 200
          body: |
            {"level": "error", "msg": "ledger is locked"}
            {"level": "info", "msg": "writ
        - args: {name: with-init, container: migrate}
          status: 200
          body: '{"level": "fatal", "at": {"line": 7}'
        - {args: {name: pruned}, status: 200, body: "unable to retrieve container logs for containerd://0a"}
      report: {status: 200, body: {ok: true, channel: C1, ts: "1.2"}}
    expect:
      writes:
        - tool: slack
          args:
            text: |-
              Job shop/invoices failed: BackoffLimitExceeded
              with-sidecar: ledger is locked
              with-init: {"level": "fatal", "at": {"line": 7}
              pruned: no log (HTTP 200: unable to retrieve container logs for containerd://0a)

  - name: the channel hears of it though the Job cannot be read
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {status: 403}
    expect: {status: failed, writes: [{tool: slack}]}

  - name: the report goes out though the pods cannot be listed
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {output: {succeeded: false, failed: true, reason: DeadlineExceeded}}
      pods: {status: 500}
      report: {status: 200, body: {ok: true, channel: C1, ts: "1.2"}}
    expect:
      writes: [{tool: slack, args: {text: "Job shop/invoices failed: DeadlineExceeded"}}]

  - name: a Job that has since succeeded is not reported
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {status: 200, body: {status: {conditions: [{type: Complete, status: "True"}]}}}
    expect: {output: {posted: false}, writes: []}

  - name: nor is one that runs again
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {status: 200, body: {status: {active: 1}}}
    expect: {output: {posted: false}, writes: []}

  - name: nor is one that was deleted
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {status: 404, body: {kind: Status, reason: NotFound, details: {name: invoices, kind: jobs}}}
    expect: {output: {posted: false}, writes: []}

  - name: a 404 that does not name the Job says nothing of it
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {status: 404, body: {kind: Status, reason: NotFound, details: {}}}
    expect: {status: failed, writes: [{tool: slack}]}

  - name: it passes over stopped sidecars, and knows other loggers' errors
    input: {namespace: shop, job_name: invoices}
    replies:
      job: {output: {succeeded: false, failed: true, reason: BackoffLimitExceeded}}
      pods:
        status: 200
        body:
          items:
            - metadata: {name: native, creationTimestamp: "2027-01-15T08:03:00Z"}
              spec: {initContainers: [{name: proxy, restartPolicy: Always}], containers: [{name: app}]}
              status:
                initContainerStatuses: [{name: proxy, state: {terminated: {exitCode: 2, finishedAt: &now "2027-01-15T08:04:00Z"}}}]
                containerStatuses: [{name: app, state: {terminated: {exitCode: 1, finishedAt: *now}}}]
            - metadata: {name: plain, creationTimestamp: "2027-01-15T08:02:00Z"}
              status:
                containerStatuses:
                  - {name: proxy, state: {terminated: {exitCode: 143, finishedAt: *now}}}
                  - {name: app, state: {terminated: {exitCode: 1, finishedAt: *now}}}
            - metadata: {name: odd, creationTimestamp: "2027-01-15T08:01:00Z"}
      logs:
        - {args: {name: native, container: app}, status: 200, body: "{\"level\":50,\"msg\":\"no disk\"}\n{\"level\":30}"}
        - {args: {name: plain, container: app}, status: 200, body: "{\"severity\":\"CRITICAL\",\"message\":\"no key\"}\nbye"}
        - {args: {name: odd}, status: 200, body: '{"x":"no idea"}'}
      report: {status: 200, body: {ok: true, channel: C1, ts: "1.2"}}
    expect:
      writes:
        - tool: slack
          args:
            text: |-
              Job shop/invoices failed: BackoffLimitExceeded
              native: no disk
              plain: no key
              odd: {"x":"no idea"}
