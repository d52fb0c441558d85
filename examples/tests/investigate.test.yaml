runbook: investigate
definitions: [../tools, ../runbooks]
tests:
  - name: the model sees what it has asked for, and its finding is told
    input: {service: cart}
    replies:
      dig.0.think: {status: 200, body: {choices: [{message: {content: '{"next": "logs", "query": "q"}'}}]}}
      dig.0.logs.search: {output: {lines: [pool exhausted]}}
      dig.1.think: {output: {next: stop, finding: its pool is too small}}
      tell: {output: {}}
    expect:
      steps:
        dig.1.think: {args: {seen: [{think: {next: logs, query: q}, metrics: null, logs: [pool exhausted]}]}}
      writes:
        - {tool: slack, args: {text: "cart: its pool is too small"}}

  - name: a query that is refused ends nothing
    input: {service: cart}
    replies:
      dig.0.think: {output: {next: metrics, query: "up{"}}
      dig.0.metrics: {status: 400}
      dig.1.think: {output: {next: stop}}
      tell: {output: {}}
    expect:
      writes:
        - {tool: slack, args: {text: "cart: no finding"}}
