runbook: restart-failed-pods
definitions: [../tools, ../runbooks]
tests:
  - name: a pod that has gone meanwhile stops nothing
    input: {}
    replies: &two
      failed: {output: [{name: cart-1, uid: a}, {name: cart-2, uid: b}]}
      logs:
        - {args: {name: cart-1}, status: 404, body: &gone {reason: NotFound, details: {name: cart-1}}}
        - {args: {name: cart-2}, status: 200, body: '{"error": "no disk"}'}
      restart: [{status: 404, body: *gone}, {status: 200, body: {kind: Pod, metadata: {}}}]
      report: {status: 200, body: ok}
    expect:
      output: {failed: 2, deleted: 1}
      writes:
        - {tool: delete-pod, args: {name: cart-1, uid: a}}
        - {tool: delete-pod, args: {name: cart-2, uid: b}}
        - tool: slack-webhook
          args: {text: "2 failed in shop: restarted.\ncart-1: \ncart-2: {\"error\": \"no disk\"}"}

  - name: of a pod with a sidecar, it reads the container that failed
    input: {}
    replies:
      failed:
        status: 200
        body:
          metadata: {}
          items:
            - metadata: {name: cart-1, uid: a, ownerReferences: [{kind: ReplicaSet}]}
              spec: {containers: [{name: proxy}, {name: app}]}
              status:
                phase: Failed
                containerStatuses:
                  - {name: proxy, state: {terminated: {exitCode: 0}}}
                  - {name: app, state: {terminated: {exitCode: 1}}}
            - metadata: {name: cart-2, uid: b, ownerReferences: [{kind: ReplicaSet}]}
              spec: {containers: [{name: app}]}
              status: {phase: Failed}
      logs:
        - {args: {name: cart-1, container: app}, status: 200, body: no disk}
        - {args: {name: cart-2, container: app}, status: 400, body: {message: container "app" in pod "cart-2" is terminated}}
      restart: {status: 200, body: {kind: Pod, metadata: {}}}
      report: {status: 200, body: ok}
    expect:
      steps:
        report: {args: {text: "2 failed in shop: restarted.\ncart-1: no disk\ncart-2: "}}

  - name: a Job's pod is kept, and an init container's line outlasts another pod's lost log
    input: {}
    replies:
      failed:
        status: 200
        body:
          metadata: {}
          items:
            - metadata: {name: invoices-1, uid: j, ownerReferences: [{kind: Job}]}
              status: {phase: Failed}
            - metadata: {name: cart-1, uid: a, ownerReferences: [{kind: StatefulSet}]}
              spec: {containers: [{name: app}]}
              status:
                phase: Failed
                initContainerStatuses: [{name: migrate, state: {terminated: {exitCode: 1}}}]
                containerStatuses: [{name: app, state: {terminated: {exitCode: 137, reason: ContainerStatusUnknown}}}]
            - metadata: {name: cart-2, uid: b, ownerReferences: [{kind: ReplicaSet}]}
              status: {phase: Failed}
      logs:
        - {args: {name: cart-1, container: migrate}, status: 200, body: schema is too new}
        - {args: {name: cart-2}, status: 200, body: "unable to retrieve container logs for containerd://0a"}
      restart: {status: 200, body: {kind: Pod, metadata: {}}}
      report: {status: 200, body: ok}
    expect:
      writes:
        - {tool: delete-pod, args: {name: cart-1}}
        - {tool: delete-pod, args: {name: cart-2}}
        - tool: slack-webhook
          args: {text: "2 failed in shop: restarted.\ncart-1: schema is too new\ncart-2: its log could not be read"}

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

  - name: a gateway's 404 is no deleted pod, and no empty log
    input: {}
    replies:
      failed: {output: [{name: cart-1, uid: a}]}
      logs: {status: 404, body: 404 page not found}
      restart: {status: 404, body: 404 page not found}
    expect:
      status: failed
      steps: {logs: {error: 1 of 1}}
      writes: [{tool: delete-pod}]

  - name: nor is its 200
    input: {}
    replies:
      <<: *two
      failed: {output: [{name: cart-1, uid: a}]}
      restart: {status: 200, body: {message: ok}}
    expect: {status: in_doubt}
