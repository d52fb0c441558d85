runbook: renew-certificate
definitions: [../tools, ../runbooks]
tests:
  - name: a trusted certificate stays
    input: {site: shop.example.com}
    replies: &renewed
      before: {output: {serial: A1, trusted: true}}
      issue: {output: {serial: B2}}
      deploy: {output: {previous: A1}}
      after: [{output: {serial: A1, trusted: true}}, {output: {serial: B2, trusted: true}}]
    expect:
      output: {from: A1, to: B2}
      writes: [{tool: issue-certificate}, {tool: use-certificate, args: {serial: B2}}]

  - name: any other is taken back
    input: {site: shop.example.com}
    replies: &untrusted
      <<: *renewed
      after: {output: {serial: B2, trusted: false}}
    expect:
      status: failed
      writes:
        - {tool: issue-certificate}
        - {tool: use-certificate, args: {serial: B2}}
        - {tool: use-certificate, args: {serial: A1}}

  - name: and the error tells if that fails
    input: {site: shop.example.com}
    replies:
      <<: *untrusted
      "undo:deploy": {fails: there is no such certificate}
    expect: {status: failed, error: the undo of step deploy failed}
