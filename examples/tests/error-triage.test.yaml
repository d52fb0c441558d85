runbook: error-triage
definitions: [../tools, ../runbooks]
tests:
  - name: the page carries each pod's logs
    input: {service: cart}
    replies: &failing
      errors: {output: [{value: [0, "41.7"]}]}
      pods: {output: [{metric: {pod: cart-1}}, {metric: {pod: cart-2}}]}
      logs:
        - args: {query: '{pod="cart-1"} |= "error"'}
          status: 200
          body: {data: {result: [{stream: {pod: cart-1}, values: [["1", "error: pool exhausted"]]}]}}
        - args: {query: '{pod="cart-2"} |= "error"'}
          output: {lines: ["error: timeout"]}
      tell: {status: 200, body: {ok: true, channel: C1, ts: "1.5"}}
      wake: {status: 202, body: {status: success, dedup_key: errors/cart}}
    expect:
      output: {paged: true}
      writes:
        - {tool: slack, args: {text: cart has 41 errors a second}}
        - {tool: pagerduty, args: {details: {logs: ["error: pool exhausted", "error: timeout"]}}}

  - name: a few errors wake nobody
    input: {service: cart, threshold: 50}
    replies: *failing
    expect:
      output: {paged: false}
      writes: [{tool: slack}]

  - name: neither Loki nor Slack can hold up the page
    input: {service: cart}
    replies:
      <<: *failing
      logs: {status: 503, body: upstream connect error}
      tell: {status: 200, body: {ok: false, error: internal_error}}
    expect:
      output: {paged: true}
      steps:
        logs: {status: failed, error: HTTP 503}
        tell: {status: in_doubt}

  - name: a throttled page is sent again
    input: {service: cart}
    replies:
      <<: *failing
      wake: [{status: 429}, {status: 202, body: {dedup_key: errors/cart}}]
    expect:
      writes: [{tool: slack}, {tool: pagerduty}, {tool: pagerduty}]

  - name: a page without a reply is not sent again, and the channel hears of it
    id: inc-1
    input: {service: cart}
    replies:
      <<: *failing
      wake: {silent: true}
    expect:
      status: in_doubt
      writes:
        - {tool: slack}
        - {tool: pagerduty}
        - {tool: slack, args: {text: "inc-1: check whether step wake happened"}}
