runbook: database-locks
definitions: [../tools, ../runbooks]
tests:
  - name: it ends the very transaction that a person was asked about
    input: {database: shop}
    replies: &blocked
      blocker: {output: {pid: 7, since: "2027-01-01T00:00:00Z", service: cart}}
      owner: {output: {team: pay, log: cart.log}}
      log: {output: {content: a slow migration}}
      consent: {approved: true, by: on-call}
      stop: {output: null}
    expect:
      output: {ended: true}
      writes: [{tool: end-session, args: {pid: 7, since: "2027-01-01T00:00:00Z"}}]

  - name: and none if the person refuses
    input: {database: shop}
    replies:
      <<: *blocked
      consent: {approved: false, by: on-call}
    expect:
      status: failed
      writes: []

  - name: or nothing is blocked
    input: {database: shop}
    replies:
      blocker: {output: null}
    expect:
      output: {ended: false}
      writes: []

  - name: a prepared transaction is named, since it has no session to end
    input: {database: shop}
    replies:
      blocker: {output: {pid: 0, since: null, service: null, prepared: [order-1]}}
    expect: {status: failed, error: order-1, writes: []}
