runbook: scale-up
definitions: [../tools, ../runbooks]
tests:
  - name: it scales with the latest version, and waits for the pods
    input: {name: cart}
    replies: &agreed
      before: {output: {replicas: 3, ready: 3, version: "100"}}
      consent: {approved: true, by: on-call}
      latest: {output: {replicas: 3, ready: 2, version: "104"}}
      grow: {status: 200, body: {spec: {replicas: 5}}}
      ready: [{output: {ready: 3}}, {output: {ready: 4}}, {output: {ready: 5}}]
    expect:
      output: {scaled: true, approved_by: on-call}
      steps:
        ready: {output: {ready: 5}}
      writes: [{tool: scale-deployment, args: {replicas: 5, version: "104"}}]

  - name: it leaves alone what somebody else has scaled
    input: {name: cart}
    replies:
      <<: *agreed
      latest: {output: {replicas: 8, ready: 3, version: "104"}}
    expect:
      output: {scaled: false, approved_by: on-call}
      writes: []

  - name: a conflict fails it
    input: {name: cart}
    replies:
      <<: *agreed
      grow: {status: 409, body: {reason: Conflict}}
    expect:
      status: failed
      error: HTTP 409
      writes: [{tool: scale-deployment}, {tool: slack}]

  - name: nothing is scaled if nobody answers
    input: {name: cart}
    replies:
      <<: *agreed
      consent: {silent: true}
    expect:
      status: failed
      writes: [{tool: slack, args: {text: "Scaling cart stopped: step consent failed: nobody approved in time"}}]
