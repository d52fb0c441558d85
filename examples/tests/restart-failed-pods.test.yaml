runbook: restart-failed-pods
definitions: [../tools, ../runbooks]
tests:
  - name: a pod that has gone meanwhile stops nothing
    input: {}
    replies: &two
      failed: {output: [{name: cart-1, uid: a}, {name: cart-2, uid: b}]}
      logs:
        - {args: {name: cart-1}, status: 404, body: {reason: NotFound}}
        - {args: {name: cart-2}, status: 200, body: '{"error": "no disk"}'}
      restart: [{status: 404, body: {reason: NotFound}}, {status: 200, body: {kind: Pod}}]
      report: {status: 200, body: ok}
    expect:
      output: {failed: 2, deleted: 1}
      writes:
        - {tool: delete-pod, args: {name: cart-1, uid: a}}
        - {tool: delete-pod, args: {name: cart-2, uid: b}}
        - tool: slack-webhook
          args: {text: "2 failed in shop: restarted.\ncart-1: \ncart-2: {\"error\": \"no disk\"}"}

  - name: an outage is only reported
    input: {at_most: 1}
    replies: *two
    expect:
      output: {failed: 2, deleted: 0}
      writes: [{tool: slack-webhook, args: {text: "2 failed in shop: too many to restart."}}]

  - name: it says nothing if nothing has failed
    input: {}
    replies:
      failed: {output: []}
    expect:
      output: {failed: 0, deleted: 0}
      writes: []
