runbook: memory-leak
definitions: [../tools, ../runbooks]
tests:
  - name: it pages, and then names the pod and its node
    input: {service: cart, namespace: shop}
    replies:
      wake: {output: {}}
      pod: {output: [{metric: {pod: cart-2}}]}
      node: {args: {query: 'kube_pod_info{namespace="shop",pod="cart-2"}'}, output: [{metric: {node: node-7}}]}
      tell: {output: {}}
    expect:
      writes:
        - {tool: pagerduty, args: {key: memory/shop/cart}}
        - {tool: slack, args: {text: cart-2 on node-7 has grown most in six hours}}
