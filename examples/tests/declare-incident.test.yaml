runbook: declare-incident
definitions: [../tools, ../runbooks]
tests:
  - name: everyone hears of it
    input: {service: cart, channels: ["#web", "#mobile"]}
    replies: &well
      wake: {output: {key: incident/cart}}
      tell: {output: {ts: "1.5"}}
      warn: {output: {ts: "1.6"}}
    expect:
      writes:
        - {tool: pagerduty, args: {key: incident/cart}}
        - {tool: slack, args: {channel: "#incidents"}}
        - {tool: slack, args: {channel: "#web"}}
        - {tool: slack, args: {channel: "#mobile"}}

  - name: a refused page does not keep the channel from being told
    input: {service: cart, channels: ["#web"]}
    replies:
      <<: *well
      wake: {fails: no such service}
    expect:
      status: failed
      writes:
        - {tool: pagerduty}
        - {tool: slack, args: {channel: "#incidents"}}
