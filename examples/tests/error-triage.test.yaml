runbook: error-triage
definitions: [../tools, ../runbooks]
tests:
  - name: it pages at once, and the channel gets each pod's logs
    input: {service: cart}
    replies: &failing
      errors: {output: [{value: [0, "41.7"]}]}
      wake: {status: 202, body: {status: success, dedup_key: errors/cart}}
      pods: {output: [{metric: {pod: cart-1}}, {metric: {pod: cart-2}}]}
      logs:
        - args: {query: '{pod="cart-1"} |= "error"'}
          status: 200
          body: {data: {result: [{stream: {pod: cart-1}, values: [["1", "error: pool exhausted"]]}]}}
        - args: {query: '{pod="cart-2"} |= "error"'}
          output: {lines: ["error: timeout"]}
      tell: {status: 200, body: {ok: true, channel: C1, ts: "1.5"}}
    expect:
      output: {paged: true}
      writes:
        - {tool: pagerduty, args: {summary: cart is failing}, within: 0s}
        - {tool: slack, args: {text: "cart has 41 errors a second\nerror: pool exhausted\nerror: timeout"}}

  - name: a few errors wake nobody
    input: {service: cart, threshold: 50}
    replies: *failing
    expect:
      output: {paged: false}
      writes: [{tool: slack}]

  - name: a sample that is no number is no sign of health
    input: {service: cart}
    replies:
      <<: *failing
      errors: {output: [{value: [0, "NaN"]}]}
    expect:
      writes:
        - {tool: pagerduty, args: {summary: "cart may be failing, and Prometheus cannot say"}, within: 0s}
        - {tool: slack, args: {text: cart has an unknown number of errors a second}}

  - name: nor is a service that has no series
    input: {service: cart}
    replies:
      <<: *failing
      errors: {output: []}
    expect:
      steps: {errors: {args: {query: 'sum(pod:errors:rate5m{service="cart"})'}}}
      writes:
        - {tool: pagerduty, args: {summary: "cart may be failing, and Prometheus cannot say"}, within: 0s}
        - {tool: slack, args: {text: cart has an unknown number of errors a second}}

  - name: one pod's log does not hide another's
    input: {service: cart}
    replies:
      <<: *failing
      logs:
        - {args: {query: '{pod="cart-1"} |= "error"'}, status: 400}
        - {args: {query: '{pod="cart-2"} |= "error"'}, output: {lines: ["error: timeout"]}}
    expect:
      writes: [{tool: pagerduty}, {tool: slack, args: {text: "cart has 41 errors a second\nerror: timeout"}}]

  - name: an infinite sample pages
    input: {service: cart}
    replies:
      <<: *failing
      errors: {output: [{value: [0, "+Inf"]}]}
    expect:
      steps: {tell: {status: completed}}
      writes: [{tool: pagerduty, within: 0s}, {tool: slack}]

  - name: neither Loki nor Slack can hold up the page
    input: {service: cart}
    replies:
      <<: *failing
      logs: {status: 503, body: upstream connect error}
      tell: {status: 200, body: {ok: false, error: internal_error}}
    expect:
      output: {paged: true}
      steps:
        logs: {status: completed, error: 2 of 2}
        tell: {status: in_doubt}
      writes: [{tool: pagerduty, within: 0s}, {tool: slack, within: 15s}, {tool: slack}]

  - name: without Prometheus it pages all the same
    input: {service: cart}
    replies:
      <<: *failing
      errors: {status: 503}
    expect:
      writes:
        - {tool: pagerduty, args: {summary: "cart may be failing, and Prometheus cannot say"}, within: 5s}
        - {tool: slack, args: {text: cart has an unknown number of errors a second}}

  - name: a low count from a partial answer is not believed
    input: {service: cart}
    replies:
      <<: *failing
      errors:
        status: 200
        body: {data: {result: [{value: [0, "0"]}]}, warnings: ["remote_read: connection refused"]}
    expect:
      steps: {errors: {status: failed, error: "a partial answer: remote_read"}}
      writes: [{tool: pagerduty, within: 0s}, {tool: slack}]

  - name: a hint does not make an answer partial
    input: {service: cart}
    replies:
      <<: *failing
      errors:
        status: 200
        body: {data: {result: [{value: [0, "0"]}]}, warnings: ["PromQL info: metric might not be a counter"]}
    expect:
      output: {paged: false}

  - name: a certain refusal by Slack is no doubt
    input: {service: cart}
    replies:
      <<: *failing
      tell: {status: 200, body: {ok: false, error: restricted_action_read_only_channel}}
    expect:
      steps: {tell: {status: failed}}

  - name: a throttled page is sent again
    input: {service: cart}
    replies:
      <<: *failing
      wake: [{status: 429}, {status: 202, body: {dedup_key: errors/cart}}]
    expect:
      writes: [{tool: pagerduty}, {tool: pagerduty, within: 1s}, {tool: slack}]

  - name: a page without a reply is not sent again, and the channel hears of it
    id: inc-1
    input: {service: cart}
    replies:
      <<: *failing
      wake: {silent: true}
    expect:
      status: in_doubt
      writes:
        - {tool: pagerduty}
        - {tool: slack, args: {text: "inc-1: check whether step wake happened"}, within: 15s}

  - name: a page whose reply is lost is found, and needs nobody
    input: {service: cart}
    replies:
      <<: *failing
      wake: {silent: true}
    checks:
      status: 200
      body:
        incidents:
          - {id: P3, first_trigger_log_entry: {channel: {details: typed by hand}}}
          - {id: P2, first_trigger_log_entry: {channel: {details: {forkline_key: "${{ idempotency_key }}"}}}}
    expect:
      output: {paged: true}
      steps: {wake: {output: {key: errors/cart}}}
      writes: [{tool: pagerduty}, {tool: slack}]

  - name: an earlier page of the same alert is not taken for it
    input: {service: cart}
    replies:
      <<: *failing
      wake: {silent: true}
    checks: {status: 200, body: {incidents: [{id: P1, first_trigger_log_entry: {channel: {details: {forkline_key: other}}}}]}}
    expect: {status: in_doubt}

  - name: a gateway's own 200 is no page
    input: {service: cart}
    replies:
      <<: *failing
      wake: {status: 200, body: OK}
    expect: {status: in_doubt, writes: [{tool: pagerduty}, {tool: slack}]}

  - name: VictoriaMetrics's partial answer is not believed
    input: {service: cart}
    replies:
      <<: *failing
      errors: {status: 200, body: {isPartial: true, data: {result: [{value: [0, "0"]}]}}}
    expect: {output: {paged: true}}

  - name: each namespace's service has a page and logs of its own
    input: {service: cart, namespace: shop}
    replies:
      <<: *failing
      pods: {output: [{metric: {namespace: shop, pod: cart-1}}]}
      logs: {args: {query: '{pod="cart-1",namespace="shop"} |= "error"'}, output: {lines: []}}
    expect:
      steps: {errors: {args: {query: 'sum(pod:errors:rate5m{service="cart",namespace="shop"})'}}}
      writes: [{tool: pagerduty, args: {key: errors/shop/cart}}, {tool: slack}]

  - name: a workspace that is out of messages is no doubt
    input: {service: cart}
    replies:
      <<: *failing
      tell: {status: 200, body: {ok: false, error: message_limit_exceeded}}
    expect:
      steps: {tell: {status: failed}}
