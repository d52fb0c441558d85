runbook: track-alert
definitions: [../tools, ../runbooks]
tests:
  - name: the resolved alert closes the incident
    id: inc-1
    input: &alert {alertname: HighErrorRate, service: cart}
    replies:
      open: {output: {key: inc-1}}
      resolved: {output: {status: resolved}}
      close: {output: {key: inc-1}}
    expect:
      writes:
        - {tool: pagerduty, args: {action: trigger, key: inc-1}}
        - {tool: pagerduty, args: {action: resolve, key: inc-1}}
        - {tool: slack, args: {text: "Tracking HighErrorRate on cart: completed"}}

  - name: one that never resolves stays open, and the channel hears of it
    input: *alert
    replies:
      open: {output: {key: test}}
      resolved: {silent: true}
    expect:
      status: failed
      writes:
        - {tool: pagerduty}
        - {tool: slack, args: {text: "Tracking HighErrorRate on cart: failed, as step resolved failed: no signal came in time"}}
