runbook: upstream-outage
definitions: [../tools, ../runbooks]
tests:
  - name: a busy node silences the symptom
    started_at: 2030-03-01T09:00:00Z
    input: {alertname: HighErrorRate, service: checkout}
    replies: &trail
      upstream:
        status: 200
        body:
          status: success
          data: {resultType: vector, result: [{metric: {upstream: cart}, value: [1898586000, "41.7"]}]}
      pod: {output: [{metric: {pod: cart-2}}]}
      node: {output: [{metric: {node: node-7}}]}
      busy: {output: [{value: [1898586000, "0.97"]}]}
      hog: {output: [{metric: {pod: batch-1}}]}
      quiet: {status: 200, body: {silenceID: s-1}}
    expect:
      output: {upstream: cart, node: node-7, silence: s-1}
      steps:
        pod: {args: {query: 'topk(1, pod:errors:rate5m{namespace="",service="cart"})'}}
      writes:
        - tool: silence
          args: {until: "2030-03-01T10:00:00Z", comment: batch-1 starves cart-2 on node-7}

  - name: a silence whose reply is lost is found, and not made again
    input: {alertname: HighErrorRate, service: checkout}
    replies:
      <<: *trail
      quiet: {silent: true}
    checks:
      - {status: 200, body: [{id: other, createdBy: somebody}]}
      - {status: 200, body: [{id: s-9, createdBy: "forkline ${{ idempotency_key }}"}]}
    expect:
      steps:
        quiet: {output: {id: s-9}}
      writes: [{tool: silence}]

  - name: a calm node leaves the alert alone
    input: {alertname: HighErrorRate, service: checkout}
    replies:
      <<: *trail
      busy: {output: [{value: [1898586000, "0.35"]}]}
    expect:
      output: {upstream: cart, node: node-7, silence: null}
      writes: []

  - name: so does an upstream that has no errors
    input: {alertname: HighErrorRate, service: checkout}
    replies:
      <<: *trail
      upstream: {output: [{metric: {upstream: cart}, value: [1898586000, "0"]}]}
    expect: {writes: []}

  - name: a label cannot change the query
    input: {alertname: HighErrorRate, service: 'a"} or up{b="'}
    replies: *trail
    expect:
      steps:
        upstream: {args: {query: 'topk(1, upstream:errors:rate5m{namespace="",service="a\"} or up{b=\""})'}}

  - name: it keeps to the alert's namespace, and silences by all of its labels
    input: {alertname: HighErrorRate, service: checkout, namespace: shop, labels: &all {alertname: HighErrorRate, service: checkout, namespace: shop, zone: a}}
    replies: *trail
    expect:
      steps:
        node: {args: {query: 'kube_pod_info{namespace="shop",pod="cart-2"}'}}
      writes: [{tool: silence, args: {labels: *all}}]

  - name: a gateway's own 200 is no silence
    input: {alertname: HighErrorRate, service: checkout}
    replies:
      <<: *trail
      quiet: {status: 200, body: OK}
    expect: {status: in_doubt}
