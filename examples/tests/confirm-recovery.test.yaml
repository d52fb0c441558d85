runbook: confirm-recovery
definitions: [../tools, ../runbooks]
tests:
  - name: a lasting calm resolves the page
    input: {service: cart}
    replies: &calming
      calm:
        - output: [{value: [0, "12.5"]}]
        - output: []
        - output: [{value: [0, "0.2"]}]
      still: {output: [{value: [0, "0"]}]}
      resolve: {output: {key: errors/cart}}
      after: {output: [{value: [0, "0"]}]}
      reopen: {output: {key: errors/cart}}
      tell: {output: {ts: "1.5"}}
    expect:
      output: {recovered: true}
      writes:
        - {tool: pagerduty, args: {action: resolve, key: errors/cart}}
        - {tool: slack, args: {text: cart has recovered}}

  - name: a relapse leaves it open
    input: {service: cart}
    replies:
      <<: *calming
      still: {output: [{value: [0, "9"]}]}
    expect:
      writes: [{tool: slack, args: {text: cart is failing again}}]

  - name: no data is neither a recovery nor a relapse
    input: {service: cart}
    replies:
      <<: *calming
      still: {output: []}
    expect:
      writes: [{tool: slack, args: {text: "cart may be failing, and Prometheus cannot say"}}]

  - name: a partial answer is no recovery
    input: {service: cart}
    replies:
      <<: *calming
      still: {status: 200, body: {data: {result: [{value: [0, "0"]}]}, warnings: [a store is down]}}
    expect:
      status: failed
      writes: [{tool: slack}]

  - name: it gives up after an hour
    input: {service: cart}
    replies:
      calm: {output: [{value: [0, "12.5"]}]}
    expect:
      status: failed
      error: still false after 121 tries
      writes: [{tool: slack}]

  - name: a relapse while the resolve was held up is paged again
    input: {service: cart, namespace: shop}
    replies:
      <<: *calming
      resolve: [{status: 429}, {output: {key: errors/shop/cart}}]
      after: {args: {query: 'sum(pod:errors:rate5m{service="cart",namespace="shop"})'}, output: [{value: [0, "9"]}]}
    expect:
      output: {recovered: false}
      writes:
        - {tool: pagerduty, args: {action: resolve}}
        - {tool: pagerduty, args: {action: resolve, key: errors/shop/cart}}
        - {tool: pagerduty, args: {action: trigger, key: errors/shop/cart}}
        - {tool: slack, args: {text: cart is failing again}}

  - name: a resolve in doubt does not keep it from paging when Prometheus then cannot say
    input: {service: cart}
    replies:
      <<: *calming
      resolve: {silent: true}
      after: {status: 503}
    expect:
      output: {recovered: false}
      writes:
        - {tool: pagerduty, args: {action: resolve}}
        - {tool: slack, args: {text: "test: check whether step resolve happened"}}
        - {tool: pagerduty, args: {action: trigger}}
        - {tool: slack, args: {text: "cart may be failing, and Prometheus cannot say"}}
