runbook: diagnose
definitions: [../tools, ../runbooks]
tests:
  - name: the model sees its choices and their results, and not its reasoning
    input: {service: cart}
    replies:
      dig.0.think: {status: 200, body: {choices: [{message: {content: '{"reasoning": "Let me see.", "next": "memory"}'}}]}}
      dig.0.metrics: {output: []}
      dig.1.think: {output: {reasoning: Not that., next: logs}}
      dig.1.logs.search: {output: {lines: [pool exhausted]}}
      dig.2.think: {output: {next: stop, finding: its pool is too small}}
      tell: {output: {}}
    expect:
      steps:
        dig.0.metrics: {args: {query: 'pod:memory:bytes{service="cart"}'}}
        dig.2.think:
          args:
            seen: [{look: memory, metrics: [], logs: null}, {look: logs, metrics: null, logs: [pool exhausted]}]
      writes:
        - {tool: slack, args: {text: "cart: its pool is too small"}}

  - name: a look that is not among the four calls nothing
    input: {service: cart}
    replies:
      dig.0.think: {output: {next: "drop table"}}
      dig.1.think: {output: {next: stop}}
      tell: {output: {}}
    expect:
      writes:
        - {tool: slack, args: {text: "cart: no finding"}}
