runbook: scale-up
definitions: [../tools, ../runbooks]
tests:
  - name: it scales from the count that was approved, and waits for the pods
    input: {name: cart}
    replies: &agreed
      before: {output: {replicas: 3, ready: 3}}
      consent: {approved: true, by: on-call}
      latest: {output: {replicas: 3, ready: 2}}
      grow: {status: 200, body: {spec: {replicas: 5}}}
      ready: [{output: {ready: 3}}, {output: {ready: 4}}, {output: {ready: 5}}]
    expect:
      labels: {service: cart}
      output: {scaled: true, approved_by: on-call}
      steps:
        ready: {output: {ready: 5}}
      writes: [{tool: scale-deployment, args: {from: 3, replicas: 5}}]

  - name: it leaves alone what somebody else has scaled
    input: {name: cart}
    replies:
      <<: *agreed
      latest: {output: {replicas: 8, ready: 3}}
    expect:
      output: {scaled: false, approved_by: on-call}
      writes: []

  - name: a change at the last moment fails it
    input: {name: cart}
    replies:
      <<: *agreed
      grow: {status: 422, body: {reason: Invalid}}
    expect:
      status: failed
      error: HTTP 422
      writes: [{tool: scale-deployment}, {tool: slack}]

  - name: nothing is scaled if nobody answers
    input: {name: cart}
    replies:
      <<: *agreed
      consent: {silent: true}
    expect:
      status: failed
      writes: [{tool: slack, args: {text: "Scaling cart stopped: step consent failed: nobody approved in time"}}]

  - name: a gateway's own 200 has scaled nothing
    input: {name: cart}
    replies:
      <<: *agreed
      grow: {status: 200, body: OK}
    expect: {status: in_doubt}
