openapi: 3.1.0
info:
  title: Forkline
  version: 0.4.0
  summary: Runs incident runbooks faster by guessing slow steps' outputs.
  description: |
    Every coordinator serves every route, for any workflow. Errors are RFC 9457 problem documents.
    503 and 429 carry `Retry-After` and mean "ask again, here or at another node".

    `x-role` is the least role that a route needs: read, run, approve or admin, each including those
    before it. `signal` may only send signals, which `run` includes. `deploy` may read, and change definitions, which
    only `admin` includes. With `cluster`, the token must be one for the whole cluster. `any` takes every valid
    token, and `none` needs no token.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /v1/namespaces/{namespace}/workflows/{id}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    put:
      operationId: submitWorkflow
      summary: Start a workflow
      tags: [workflows]
      x-role: run
      description: |
        An older `version` runs with that version's requests. It gets 400 if the version is not kept, or one of its
        tools is gone, has changed between read and write, or would drop an argument. So does a label or a lock's key
        that holds half a surrogate pair.
      parameters:
        - {$ref: "#/components/parameters/traceparent"}
        - {name: Prefer, in: header, description: "`wait=30` holds the answer for up to so many seconds, while the workflow is `running`. It can come sooner.", schema: {type: string}}
        - {name: digests, in: query, description: "Give each of `steps` an `output_digest` in place of its `output`.", schema: {type: boolean, default: false}}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Submission"}}}
      responses:
        "200":
          description: The same request was made before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "201":
          description: Started, and durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "409":
          description: A different request has taken the id.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getWorkflow
      summary: Read a workflow's committed state
      tags: [workflows]
      x-role: read
      parameters:
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/from"}
        - {name: digests, in: query, description: "Give each of `steps` an `output_digest` in place of its `output`.", schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/while"}
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/preparation:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    put:
      operationId: prepareWorkflow
      summary: Start the first reads of a workflow that may be submitted within a minute
      description: |
        The runbook must have `prepare` set. Nothing is written or shown, and the id stays free.
        It starts nothing if the id is taken, or if the same was prepared within the last 30 s.
      tags: [workflows]
      x-role: run
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Submission"}}}
      responses:
        "202":
          description: The reads start if there is room for them. They may be dropped at any time.
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/events:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    get:
      operationId: watchWorkflow
      summary: Follow a workflow as server-sent events
      tags: [workflows]
      x-role: read
      description: |
        A `step` event carries a Step, with the count of committed steps as its id. The last event, `end`, carries the
        final Workflow. With `statuses=true`, a `status` event carries the Workflow, without its steps, whenever that changes.
        A change that leaves the status and the steps as they were can take 15 s to be sent.
        If the stream closes before `end`, reconnect to any node.
      parameters:
        - {$ref: "#/components/parameters/lastEventId"}
        - {$ref: "#/components/parameters/statuses"}
      responses:
        "200":
          description: The stream.
          content: {text/event-stream: {schema: {type: string}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/timeline:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    get:
      operationId: getTimeline
      summary: See where a workflow's time went
      tags: [workflows]
      x-role: read
      responses:
        "200":
          description: The timeline.
          content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/cancel:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    post:
      operationId: cancelWorkflow
      summary: Cancel a workflow
      tags: [workflows]
      x-role: run
      requestBody:
        description: If the runbook has an `undo`, any other field gets 400. Otherwise the body is ignored, unless it has `dry_run`.
        content: {application/json: {schema: {$ref: "#/components/schemas/Cancel"}}}
      responses:
        "200":
          description: No further write will be released, but for the undos that were asked for.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "409":
          description: With `undo`, a plain cancel came first, or the workflow has ended without undoing.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/resolve:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    post:
      operationId: resolveWrite
      summary: Settle a write that is in doubt
      tags: [workflows]
      x-role: approve
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Resolve"}}}
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "400":
          description: The output lacks what is read of it later, or would make an expression fail.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: That attempt is not in doubt, or its sender might still send it.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/signals/{step}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
      - {name: step, in: path, required: true, schema: {type: string}}
    post:
      operationId: signalStep
      summary: Give a signal step its output
      description: It may come before the step's turn. For a workflow that has been resumed, it goes to the latest resume.
      tags: [workflows]
      x-role: signal
      requestBody:
        content: {application/json: {schema: {description: Any value of up to 4 MiB. An empty body is null.}}}
      responses:
        "200":
          description: The step has this very signal, durably.
          content: {application/json: {schema: {type: object, additionalProperties: false}}}
        "409":
          description: The step has had a different signal, or no longer waits for one.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/approve:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    post:
      operationId: approveStep
      summary: Approve a step
      tags: [workflows]
      x-role: approve
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Decision"}}}
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "403":
          description: The caller lacks the role, is in none of the step's `approvers`, or is barred by `not_starter`.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: That step is not waiting for approval.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/refuse:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    post:
      operationId: refuseStep
      summary: Refuse a step, which fails it
      tags: [workflows]
      x-role: approve
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Decision"}}}
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "403":
          description: The caller lacks the role, is in none of the step's `approvers`, or is barred by `not_starter`.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: That step is not waiting for approval.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows/{id}/resume:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/id"}
    post:
      operationId: resumeWorkflow
      summary: Start a failed workflow again at its failed step, under a new id
      tags: [workflows]
      x-role: run
      description: |
        The new id is `{id}:r1`, where an id of over 160 characters is first shortened with a hash.
      responses:
        "200":
          description: It was resumed before. This is the new workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "201":
          description: The new workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "409":
          description: "The workflow has not failed, failed over 23 hours ago, had writes to undo, or is too large."
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/Gone"}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/workflows:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listWorkflows
      summary: "List workflows: those that need a person, then the rest, each newest first"
      tags: [workflows]
      x-role: read
      parameters:
        - {$ref: "#/components/parameters/status"}
        - {$ref: "#/components/parameters/waiting_for"}
        - {$ref: "#/components/parameters/runbook"}
        - {$ref: "#/components/parameters/label"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/WorkflowPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/locks:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: getLock
      summary: See who holds a lock, and who waits for it
      tags: [workflows]
      x-role: read
      parameters:
        - {name: key, in: query, required: true, schema: {type: string, maxLength: 1024}}
      responses:
        "200":
          description: Its line. A workflow that has just ended may still be in it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Lock"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/bulk/cancel:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    post:
      operationId: cancelMany
      summary: Preview or cancel many workflows
      tags: [workflows]
      x-role: approve
      description: |
        Without `workflows`, nothing changes and the answer lists the live workflows that fit the filter.
        Send that list back as `workflows` to cancel exactly those.
        The preview leaves out a workflow in doubt that is already being cancelled.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkCancel"}}}
      responses:
        "200":
          description: The preview, or what became of each workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/bulk/resolve:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    post:
      operationId: resolveMany
      summary: Preview or settle many doubts
      tags: [workflows]
      x-role: approve
      description: |
        Without `workflows`, nothing changes and the answer lists the doubts that fit the filter.
        Send that list back as `workflows`, with an `outcome`, to settle exactly those attempts.
        It leaves out, or refuses, a workflow with several doubts or with one in an `at_once`. One that shares another's
        write is resolved only if the sender is in the list too, and `send_rest` then covers both.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkResolve"}}}
      responses:
        "200":
          description: The preview, or what became of each workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/workflows:
    get:
      operationId: listWorkflowsEverywhere
      summary: List the workflows of every namespace
      tags: [workflows]
      x-role: cluster read
      parameters:
        - {$ref: "#/components/parameters/status"}
        - {$ref: "#/components/parameters/waiting_for"}
        - {$ref: "#/components/parameters/runbook"}
        - {$ref: "#/components/parameters/label"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/WorkflowPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/bulk/cancel:
    post:
      operationId: cancelManyEverywhere
      summary: Preview or cancel many workflows, in every namespace
      tags: [workflows]
      x-role: cluster approve
      description: Like the route of one namespace. Each item of `workflows` needs its `namespace`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkCancel"}}}
      responses:
        "200":
          description: The preview, or what became of each workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/bulk/resolve:
    post:
      operationId: resolveManyEverywhere
      summary: Preview or settle many doubts, in every namespace
      tags: [workflows]
      x-role: cluster approve
      description: Like the route of one namespace. Each item of `workflows` needs its `namespace`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkResolve"}}}
      responses:
        "200":
          description: The preview, or what became of each workflow.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces:
    get:
      operationId: listNamespaces
      summary: List the namespaces that the token may read
      tags: [definitions]
      x-role: any
      parameters:
        - {name: limit, in: query, description: "Without it, a page has up to 1,000.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: The namespaces.
          content: {application/json: {schema: {$ref: "#/components/schemas/Namespaces"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    put:
      operationId: putNamespace
      summary: Make a namespace
      tags: [definitions]
      x-role: cluster admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
      responses:
        "200":
          description: It existed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Namespace"}}}
        "201":
          description: Made.
          content: {application/json: {schema: {$ref: "#/components/schemas/Namespace"}}}
        "409": {$ref: "#/components/responses/Full"}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteNamespace
      summary: Delete a namespace with its definitions and tokens; its name is never used again
      tags: [definitions]
      x-role: cluster admin
      description: |
        It needs a leader for every shard. Of a deletion and a submission that race, at most one succeeds. Submissions
        get 429 meanwhile, for up to 20 s if the coordinator that was asked stops half way.
      responses:
        "204": {description: "Deleted, now or earlier."}
        "409":
          description: It has an open workflow or an unsettled write, or it is `default`.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getNamespace
      summary: Read a namespace
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The namespace.
          content: {application/json: {schema: {$ref: "#/components/schemas/Namespace"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/hosts:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    put:
      operationId: putHosts
      summary: Limit the hosts that the namespace's tools may call
      tags: [definitions]
      x-role: cluster admin
      description: |
        A job or a paged read that is under way at a barred host stops within about a second, and sends not even a
        cancel. A pool's workers go by their own `allow` instead.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [allow]
              additionalProperties: false
              properties:
                allow: {type: array, maxItems: 200, items: {type: string}}
      responses:
        "200":
          description: Set. It holds for every call from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Hosts"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getHosts
      summary: Read the hosts that the namespace's tools may call
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The limit. Without one, it allows "*".
          content: {application/json: {schema: {$ref: "#/components/schemas/Hosts"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/quota:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    put:
      operationId: putQuota
      summary: Replace the namespace's quota
      tags: [definitions]
      x-role: cluster admin
      description: |
        A second's worth of `max_rate` may come at once. A shard without a leader keeps its last count, and a restarted
        coordinator refuses a namespace that has a `max_live` until it has heard every shard's.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
      responses:
        "200":
          description: Set. Workflows that are already live go on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getQuota
      summary: Read the namespace's quota
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The quota. A missing field is no limit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteQuota
      summary: Remove the namespace's quota
      tags: [definitions]
      x-role: cluster admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/pools:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listPools
      summary: List the namespace's pools, with their workers
      tags: [pools]
      x-role: read
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pools"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/pools/{name}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: createPool
      summary: Make a pool, and the token for its workers
      description: They link by a WebSocket at `/v1/pool-link`, which is for no other client.
      tags: [pools]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
      responses:
        "201":
          description: The pool. Its token is never shown again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
        "409":
          description: It exists.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getPool
      summary: Read a pool, with its workers
      tags: [pools]
      x-role: read
      responses:
        "200":
          description: The pool.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deletePool
      summary: Delete a pool, and revoke its token
      tags: [pools]
      x-role: admin
      responses:
        "204": {description: "Its workers get no call and are not believed. Its tools stay, and wait."}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/apply:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    post:
      operationId: apply
      summary: Define and prune definitions together, all or none
      tags: [definitions]
      x-role: deploy
      description: A dry run needs only the role `read`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Apply"}}}
      responses:
        "200":
          description: All are defined. Every node uses them from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Applied"}}}
        "409":
          description: A definition is another owner's, one that would be pruned is in use or held, the change would make another invalid, or the catalog is full.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tools:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listTools
      summary: List the tools
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: Their current versions, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tools"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tools/{name}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: putTool
      summary: Define a tool, as JSON or YAML
      tags: [definitions]
      x-role: deploy
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Document"}}}
      responses:
        "200":
          description: Replaced, or unchanged. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "201":
          description: Made. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "409":
          description: The change would make a runbook invalid, or the catalog is full.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getTool
      summary: Read a tool
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The definition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteTool
      summary: Delete a tool; running workflows keep their copy
      tags: [definitions]
      x-role: deploy
      responses:
        "204": {description: Deleted.}
        "409":
          description: Something still uses it, or its writes are held.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/runbooks:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listRunbooks
      summary: List the runbooks
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: Their current versions, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/Runbooks"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/runbooks/{name}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: putRunbook
      summary: Define a runbook, as JSON or YAML
      tags: [definitions]
      x-role: deploy
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Document"}}}
      responses:
        "200":
          description: Replaced, or unchanged. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "201":
          description: Made. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "409": {$ref: "#/components/responses/Full"}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getRunbook
      summary: Read a runbook
      tags: [definitions]
      x-role: read
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {$ref: "#/components/parameters/text"}
      responses:
        "200":
          description: The definition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteRunbook
      summary: Delete a runbook; running workflows keep their copy
      tags: [definitions]
      x-role: deploy
      responses:
        "204": {description: Deleted.}
        "409":
          description: Something still uses it, or its writes are held.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/runbooks/{name}/explanation:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    get:
      operationId: explainRunbook
      summary: See what each step waits for and takes, and what would make the runbook faster
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The same as `forkline explain --json` prints.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/routes:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listRoutes
      summary: List the routes
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: By name, which is the order in which they are tried, after the list of `alert-routes`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Routes"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/routes/{name}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: putRoute
      summary: Define a route, as JSON or YAML
      tags: [definitions]
      x-role: deploy
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Document"}}}
      responses:
        "200":
          description: Replaced, or unchanged. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "201":
          description: Made. Every node uses it from now on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        "409":
          description: The catalog is full.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: getRoute
      summary: Read a route
      tags: [definitions]
      x-role: read
      responses:
        "200":
          description: The definition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteRoute
      summary: Delete a route
      tags: [definitions]
      x-role: deploy
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/alert-routes:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: getAlertRoutes
      summary: Read the alert routes
      tags: [alerts]
      x-role: read
      responses:
        "200":
          description: The routes.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertRoutes"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: putAlertRoutes
      summary: Replace the alert routes
      tags: [alerts]
      x-role: admin
      description: |
        A route gets 400 if it names an unknown input, leaves out a required one, or could never fill one. An input's
        default applies only where the alert lacks the label or annotation. A label that is absent or does not fit is
        left out.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/AlertRoutes"}}}
      responses:
        "200":
          description: The routes.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertRoutes"}}}
        "400":
          description: A route is malformed, or no alert could fill its runbook's inputs by it.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: A route names a runbook that does not exist.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/alertmanager:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    post:
      operationId: receiveAlerts
      summary: Alertmanager's webhook
      tags: [alerts]
      x-role: run
      description: |
        Overload is 503 and never 429, which Alertmanager would not retry. So is what may be a late copy of a firing that is over.
        In a workflow's id, the start time is in epoch milliseconds, and `.2` and so on is added if the id is taken. If
        the route changes just as the workflow starts, the id may name the earlier runbook. A delivery with an earlier
        start time gets 503 while the present firing is owed its workflow.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Alerts"}}}
      responses:
        "200":
          description: Every workflow that an alert starts is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertResults"}}}
        "400":
          description: An alert does not fit the input of its runbook. The other alerts have started theirs.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/controls:
    get:
      operationId: getClusterControls
      summary: List every hold and guessing setting
      tags: [controls]
      x-role: cluster read
      responses:
        "200":
          description: The controls.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/controls:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: getControls
      summary: List the holds and guessing settings that bear on a namespace
      tags: [controls]
      x-role: read
      responses:
        "200":
          description: The controls.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/hold:
    put:
      operationId: holdCluster
      summary: Hold the writes of the cluster
      tags: [controls]
      x-role: cluster admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Held.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: releaseCluster
      summary: Release the writes of the cluster
      tags: [controls]
      x-role: cluster admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Released, unless another level holds them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/guessing:
    put:
      operationId: setClusterGuessing
      summary: Set guessing for the cluster
      tags: [controls]
      x-role: cluster admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Guessing"}}}
      responses:
        "200":
          description: Set.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: resetClusterGuessing
      summary: Remove the guessing setting of the cluster
      tags: [controls]
      x-role: cluster admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/servers:
    get:
      operationId: listServerLimits
      summary: List the limits of shared servers
      tags: [controls]
      x-role: cluster read
      responses:
        "200":
          description: The limits.
          content: {application/json: {schema: {$ref: "#/components/schemas/ServerLimits"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/servers/{server}:
    parameters:
      - name: server
        in: path
        required: true
        description: The host and port in the tools' URLs, such as prometheus:9090.
        schema: {type: string}
    put:
      operationId: limitServer
      summary: Limit the calls that all tools together have open at a server
      tags: [controls]
      x-role: cluster admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [max_concurrency]
              additionalProperties: false
              properties:
                max_concurrency: {type: integer, minimum: 1, maximum: 1000000}
      responses:
        "200":
          description: Set.
          content: {application/json: {schema: {$ref: "#/components/schemas/ServerLimits"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: liftServerLimit
      summary: Remove the limit of a server
      tags: [controls]
      x-role: cluster admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/ServerLimits"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/hold:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    put:
      operationId: holdNamespace
      summary: Hold the writes of a namespace
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Held.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: releaseNamespace
      summary: Release the writes of a namespace
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Released, unless another level holds them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/guessing:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    put:
      operationId: setNamespaceGuessing
      summary: Set guessing for a namespace
      tags: [controls]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Guessing"}}}
      responses:
        "200":
          description: Set.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: resetNamespaceGuessing
      summary: Remove the guessing setting of a namespace
      tags: [controls]
      x-role: admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/runbooks/{name}/hold:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: holdRunbook
      summary: Hold the writes of a runbook
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Held.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: releaseRunbook
      summary: Release the writes of a runbook
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Released, unless another level holds them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/runbooks/{name}/guessing:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: setRunbookGuessing
      summary: Set guessing for a runbook
      tags: [controls]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Guessing"}}}
      responses:
        "200":
          description: Set.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: resetRunbookGuessing
      summary: Remove the guessing setting of a runbook
      tags: [controls]
      x-role: admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tools/{name}/hold:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: holdTool
      summary: Hold the writes of a tool
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Held.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: releaseTool
      summary: Release the writes of a tool
      tags: [controls]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/if_held_at"}]
      responses:
        "409": {$ref: "#/components/responses/Refused"}
        "200":
          description: Released, unless another level holds them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tools/{name}/guessing:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: setToolGuessing
      summary: Set guessing for a tool
      tags: [controls]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Guessing"}}}
      responses:
        "200":
          description: Set.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: resetToolGuessing
      summary: Remove the guessing setting of a tool
      tags: [controls]
      x-role: admin
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Controls"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/statistics:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: getStatistics
      summary: See what early calls and guesses save and cost, for each runbook and tool
      tags: [controls]
      x-role: read
      responses:
        "200":
          description: The sums over the coordinators that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statistics"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sign-in:
    get:
      operationId: getSignIn
      summary: Ask whether people can sign in, and where
      tags: [access]
      x-role: none
      security: []
      responses:
        "200":
          description: It has no `issuer` if only tokens are taken.
          content: {application/json: {schema: {type: object, properties: {issuer: {type: string}}}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: beginSignIn
      summary: Begin OAuth's authorization code flow, with PKCE
      tags: [access]
      x-role: none
      security: []
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [redirect_uri], additionalProperties: false, properties: {redirect_uri: {type: string}}}
      responses:
        "200":
          description: Send the browser to `url`, and keep the rest. Take only a code that comes back with this `state`.
          content:
            application/json:
              schema: {type: object, required: [url, state, verifier], properties: {url: {type: string}, state: {type: string}, verifier: {type: string}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sign-in/token:
    post:
      operationId: finishSignIn
      summary: Exchange the issuer's code for a JWT, at any coordinator
      tags: [access]
      x-role: none
      security: []
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [code, verifier, redirect_uri]
              additionalProperties: false
              properties: {code: {type: string, maxLength: 8192}, verifier: {type: string}, redirect_uri: {type: string}}
      responses:
        "200":
          description: The bearer token. `GET /v1/whoami` says whether it is taken.
          content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/whoami:
    get:
      operationId: whoAmI
      summary: Read the caller's own token, or a person's name and grants
      tags: [access]
      x-role: any
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/tokens:
    get:
      operationId: listClusterTokens
      summary: List the tokens
      tags: [access]
      x-role: cluster admin
      parameters:
        - {name: limit, in: query, description: "Without it, a page has up to 10,000.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: The tokens, without their secrets.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: createClusterToken
      summary: Make a token for the whole cluster
      tags: [access]
      x-role: cluster admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201":
          description: The token. Its secret is never shown again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        "409":
          description: The name is taken.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/tokens/{name}:
    parameters:
      - {$ref: "#/components/parameters/name"}
    delete:
      operationId: revokeClusterToken
      summary: Revoke a token
      tags: [access]
      x-role: cluster admin
      responses:
        "204": {description: Revoked.}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restored-tokens/keep:
    post:
      operationId: keepRestoredTokens
      summary: After a restore, let the backup's tokens work again
      tags: [access]
      x-role: cluster admin
      responses:
        "200":
          description: How many tokens awaited this.
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: integer}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restored-tokens/drop:
    post:
      operationId: dropRestoredTokens
      summary: After a restore, revoke the backup's tokens
      tags: [access]
      x-role: cluster admin
      responses:
        "200":
          description: How many tokens awaited this.
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: integer}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/grants:
    get:
      operationId: listClusterGrants
      summary: List all grants
      tags: [access]
      x-role: cluster admin
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grants"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/grants/{group}:
    parameters:
      - {$ref: "#/components/parameters/group"}
    put:
      operationId: putClusterGrant
      summary: Give a group a role in the whole cluster, in place of any that it has there
      tags: [access]
      x-role: cluster admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/GrantRequest"}}}
      responses:
        "200":
          description: The group had a grant there.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        "201":
          description: Granted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        "409":
          description: The cluster has too many tokens and grants.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteClusterGrant
      summary: Take back a group's role in the whole cluster
      tags: [access]
      x-role: cluster admin
      responses:
        "204": {description: Taken back on every node.}
        default: {$ref: "#/components/responses/Refused"}
  /v1/audit:
    get:
      operationId: getClusterAudit
      summary: Read the audit trail, newest first
      tags: [access]
      x-role: cluster admin
      parameters:
        - {name: since, in: query, description: Only entries at or after this time., schema: {$ref: "#/components/schemas/Time"}}
        - {name: by, in: query, description: Only those of this person or token., schema: {type: string, minLength: 1, maxLength: 300}}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tokens:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listTokens
      summary: List the tokens of a namespace
      tags: [access]
      x-role: admin
      parameters:
        - {name: limit, in: query, description: "Without it, a page has up to 10,000.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: The tokens, without their secrets.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: createToken
      summary: Make a token for a namespace
      tags: [access]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201":
          description: The token. Its secret is never shown again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        "409":
          description: The name is taken.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/tokens/{name}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/name"}
    delete:
      operationId: revokeToken
      summary: Revoke a token of a namespace
      tags: [access]
      x-role: admin
      responses:
        "204": {description: Revoked.}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/grants:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: listGrants
      summary: List the grants of a namespace
      tags: [access]
      x-role: admin
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grants"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/grants/{group}:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
      - {$ref: "#/components/parameters/group"}
    put:
      operationId: putGrant
      summary: Give a group a role in a namespace, in place of any that it has there
      tags: [access]
      x-role: admin
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/GrantRequest"}}}
      responses:
        "200":
          description: The group had a grant there.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        "201":
          description: Granted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        "409":
          description: The cluster has too many tokens and grants.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteGrant
      summary: Take back a group's role in a namespace
      tags: [access]
      x-role: admin
      responses:
        "204": {description: Taken back on every node.}
        default: {$ref: "#/components/responses/Refused"}
  /v1/namespaces/{namespace}/audit:
    parameters:
      - {$ref: "#/components/parameters/namespace"}
    get:
      operationId: getAudit
      summary: Read the audit trail of a namespace, newest first
      tags: [access]
      x-role: admin
      parameters:
        - {name: since, in: query, description: Only entries at or after this time., schema: {$ref: "#/components/schemas/Time"}}
        - {name: by, in: query, description: Only those of this person or token., schema: {type: string, minLength: 1, maxLength: 300}}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read the state of nodes and shards, even while no shard has a leader
      tags: [cluster]
      x-role: cluster read
      responses:
        "200":
          description: The cluster, as this node sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/coordinators/{node}:
    parameters:
      - {$ref: "#/components/parameters/node"}
    delete:
      operationId: removeCoordinator
      summary: Move every replica off a coordinator, alive or dead
      tags: [cluster]
      x-role: cluster admin
      responses:
        "202":
          description: Its replicas are moving. Stop it once the cluster no longer lists it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "409":
          description: It cannot be removed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: readmitCoordinator
      summary: Let a removed coordinator back in; one with a new id joins by itself
      tags: [cluster]
      x-role: cluster admin
      responses:
        "200":
          description: It may hold replicas again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "409":
          description: It cannot be readmitted.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/placement:
    get:
      operationId: getPlacement
      summary: Read where shards are led, and how many replicas each has
      tags: [cluster]
      x-role: cluster read
      responses:
        "200":
          description: The placement.
          content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: setPlacement
      summary: Set where shards are led, or raise their replicas
      tags: [cluster]
      x-role: cluster admin
      description: |
        A field that is left out stays. The moves follow by themselves, and have ended once the cluster is `balanced`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
      responses:
        "200":
          description: The placement.
          content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/backups:
    get:
      operationId: getBackups
      summary: Read how the cluster backs itself up, and its newest whole backup
      tags: [cluster]
      x-role: cluster read
      responses:
        "200":
          description: How the backups stand.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backups"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: setBackups
      summary: Have the cluster back itself up to an S3 bucket
      tags: [cluster]
      x-role: cluster admin
      description: |
        Each coordinator takes its credentials from its own environment. The answer does not wait for the bucket:
        read `last` and `warning` a little later. A prefix that another cluster has used is never written to.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BackupSchedule"}}}
      responses:
        "200":
          description: How the backups stand.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backups"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: stopBackups
      summary: Turn backups to a bucket off, and leave the bucket as it is
      tags: [cluster]
      x-role: cluster admin
      responses:
        "200":
          description: How the backups stand.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backups"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/growth:
    put:
      operationId: grow
      summary: Start multiplying the shards
      tags: [cluster]
      x-role: cluster admin
      description: |
        It does nothing if the cluster has so many, or is growing to so many. Follow it under `growth` in the cluster's status.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Grow"}}}
      responses:
        "202":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "409":
          description: It is no multiple of the present number, another growth is under way, or too few coordinators run.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: cancelGrowth
      summary: Call off the growth that is under way, if any
      tags: [cluster]
      x-role: cluster admin
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/init:
    post:
      operationId: init
      summary: Found a cluster on running, empty coordinators
      tags: [cluster]
      x-role: cluster admin
      description: |
        Every coordinator in this one's config must answer, be empty and have the same list. It gets 503 while one is silent
        and none of the others holds or has heard of a cluster. It is safe to repeat.
      responses:
        "200":
          description: Whether a cluster was founded.
          content: {application/json: {schema: {$ref: "#/components/schemas/InitResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/go-on:
    post:
      operationId: goOn
      summary: Let recovering groups go on without the replicas that do not answer
      tags: [cluster]
      x-role: cluster admin
      description: |
        Whatever only the missing replicas held is lost. If a majority of a group is empty, the cluster is then treated as restored.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/GoOn"}}}
      responses:
        "200":
          description: What became of each group that was waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/WentOn"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cluster/backup:
    get:
      operationId: backUp
      summary: Download a backup of the whole cluster
      tags: [cluster]
      x-role: cluster admin
      responses:
        "200":
          description: A zip file. If the backup fails part way, the connection is broken off.
          content: {application/zip: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics
      tags: [node]
      x-role: cluster read
      responses:
        "200":
          description: Prometheus's text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Refused"}
  /healthz:
    get:
      operationId: getHealth
      summary: Ask whether the process is up
      tags: [node]
      x-role: none
      description: |
        A request costs least at its workflow's leader. In Java's arithmetic, a workflow's shard is `(((namespace + "/"
        + id).hashCode() * 0x9E3779B97F4A7C15L) >>> 33) % shards`.
      security: []
      parameters:
        - {name: leads, in: query, description: Adds the shards that this coordinator leads., schema: {type: boolean}}
      responses:
        "200":
          description: It is.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
  /readyz:
    get:
      operationId: getReadiness
      summary: Ask whether another node may be stopped
      tags: [node]
      x-role: none
      security: []
      responses:
        "200":
          description: Every replica on this node has caught up and votes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /:
    get:
      operationId: getConsole
      summary: Open the web console, which asks for a token itself
      tags: [node]
      x-role: none
      security: []
      responses:
        "200":
          description: The page.
          content: {text/html: {schema: {type: string}}}
  /console/{file}:
    parameters:
      - {$ref: "#/components/parameters/file"}
    get:
      operationId: getConsoleFile
      summary: Read a file of the web console
      tags: [node]
      x-role: none
      security: []
      responses:
        "200":
          description: The file.
          content: {text/*: {schema: {type: string}}}
        "404":
          description: There is no such file.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: Read this description
      tags: [node]
      x-role: none
      security: []
      responses:
        "200":
          description: This file.
          content: {application/yaml: {schema: {type: string}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A token of Forkline's, or a JWT of the config's `oidc.issuer`."}
  parameters:
    namespace: {name: namespace, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/WorkflowId"}}
    group: {name: group, in: path, required: true, description: As JWTs name it., schema: {type: string, minLength: 1, maxLength: 256}}
    node: {name: node, in: path, required: true, schema: {type: string}}
    file: {name: file, in: path, required: true, schema: {type: string}}
    wait:
      name: wait
      in: query
      description: Answer once the status is not `running`, or after this long. More than 10m counts as 10m.
      schema: {type: string, examples: [30s]}
    after:
      name: after
      in: query
      description: With `wait`, also answer once more than this many steps are committed.
      schema: {type: integer, minimum: 0}
    from:
      name: from
      in: query
      description: Leave out this many of the first steps, which the client already has.
      schema: {type: integer, minimum: 0}
    while:
      name: while
      in: query
      description: With `wait`, the status to wait out, in place of `running`.
      schema: {$ref: "#/components/schemas/Status"}
    if_held_at: {name: if_held_at, in: query, description: "The `at` of the hold that you saw at this level, or `none`. If that has changed, the answer is 409.", schema: {type: string}}
    statuses: {name: statuses, in: query, schema: {type: boolean, default: false}}
    lastEventId: {name: Last-Event-ID, in: header, schema: {type: integer, minimum: 0}}
    traceparent:
      name: traceparent
      in: header
      description: A W3C trace context, which the workflow's spans and its calls to tools carry on.
      schema: {type: string}
    status: {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
    runbook: {name: runbook, in: query, schema: {$ref: "#/components/schemas/Name"}}
    waiting_for: {name: waiting_for, in: query, schema: {enum: [approval, hold]}}
    label:
      name: label
      in: query
      description: NAME=VALUE. Repeat it for those that have them all.
      schema: {type: array, maxItems: 16, items: {type: string, examples: [service=cart]}}
    text: {name: text, in: query, description: Add `text` and `oldest_version`., schema: {type: boolean, default: false}}
    since: {name: since, in: query, description: Started at or after., schema: {$ref: "#/components/schemas/Time"}}
    until: {name: until, in: query, description: Started before., schema: {$ref: "#/components/schemas/Time"}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    cursor: {name: cursor, in: query, description: The last page's `next`., schema: {type: string}}
    version: {name: version, in: query, description: One of the last 20 versions., schema: {type: integer, minimum: 1}}
  responses:
    Refused:
      description: |
        400: the request is wrong. 401: no valid token. 403: the wrong role or namespace. 404: no such thing.
        408: the body came too slowly. 413: the body is too large. 503: ask again.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Gone:
      description: The workflow has ended and its history was dropped. Its id is still taken.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Full:
      description: The catalog is at one of its limits.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Busy:
      description: The cluster takes no new workflow just now. An earlier try may have been taken.
      headers: {Retry-After: {schema: {type: integer}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: Not ready. `detail` says what the node waits for.
      headers: {Retry-After: {schema: {type: integer}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z][A-Za-z0-9_-]{0,62}$"}
    WorkflowId: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,199}$"}
    Time: {type: string, format: date-time}
    Status: {enum: [running, waiting, in_doubt, completed, failed, cancelled]}
    Mode: {enum: [speculative, parallel, serial], default: speculative}
    Priority:
      description: Orders calls at a full tool, and refusals under overload, among one namespace's workflows. A state leaves out `normal`.
      enum: [high, normal, low]
      default: normal
    Role: {enum: [read, run, approve, admin, worker, signal, deploy]}
    Labels:
      type: object
      maxProperties: 16
      propertyNames: {$ref: "#/components/schemas/Name"}
      additionalProperties: {type: string, maxLength: 256}
    Empty: {type: object, additionalProperties: false}
    Health:
      type: object
      required: [status]
      properties:
        status: {const: ok}
        shards: {type: integer, description: How many the cluster has.}
        leads: {type: array, items: {type: integer}}
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: "What is wrong, and what to do."}
        workflow_status: {$ref: "#/components/schemas/Status"}
        runbooks: {type: array, items: {$ref: "#/components/schemas/Name"}, description: Those that a change of a tool does not fit.}
        errors:
          description: Every mistake in a definition.
          type: array
          items:
            type: object
            required: [line, pointer, cause, fix]
            properties:
              file: {type: string}
              line: {type: integer}
              pointer: {type: string}
              step: {type: string}
              cause: {type: string}
              fix: {type: string}
    Submission:
      type: object
      required: [runbook]
      additionalProperties: false
      properties:
        runbook: {$ref: "#/components/schemas/Name"}
        input: {default: {}}
        labels: {$ref: "#/components/schemas/Labels", description: Added to the runbook's. None may have a name of those.}
        version: {type: integer, minimum: 1, description: "Of the runbook. Only an admin may name another than the latest."}
        mode: {$ref: "#/components/schemas/Mode"}
        priority: {$ref: "#/components/schemas/Priority"}
        dry_run: {type: boolean, description: "Make the reads, and stop at the first write."}
    Workflow:
      type: object
      required: [id, namespace, runbook, input, mode, status, started_at, started_by]
      properties:
        id: {$ref: "#/components/schemas/WorkflowId"}
        namespace: {$ref: "#/components/schemas/Name"}
        runbook: {$ref: "#/components/schemas/Name"}
        input: {}
        mode: {$ref: "#/components/schemas/Mode"}
        priority: {$ref: "#/components/schemas/Priority"}
        dry_run: {const: true}
        status: {$ref: "#/components/schemas/Status"}
        started_at: {$ref: "#/components/schemas/Time"}
        prepared_at:
          description: When the preparation began that it has adopted. Expressions see this as `workflow.started_at`.
          $ref: "#/components/schemas/Time"
        started_by: {type: string, description: The token's name.}
        resumed_from: {$ref: "#/components/schemas/WorkflowId"}
        resume_id: {$ref: "#/components/schemas/WorkflowId", description: "Of a failed workflow, the id that its resume has or would get."}
        runbook_version: {type: integer, description: "Absent, like labels, if it began before the upgrade to 0.4 had ended."}
        labels: {$ref: "#/components/schemas/Labels"}
        trace_id: {type: string}
        lock: {type: string, description: The key of its runbook's lock.}
        skipped_for: {$ref: "#/components/schemas/WorkflowId", description: "The holder of that lock, on whose account it completed with no steps."}
        steps_from: {type: integer, description: How many steps `from` has left out. Absent if none.}
        steps:
          description: The committed steps. Only a `status` event leaves them out.
          type: array
          items: {$ref: "#/components/schemas/Step"}
        waiting: {$ref: "#/components/schemas/Waiting"}
        in_doubt: {$ref: "#/components/schemas/Doubt"}
        doubts:
          description: Every write in doubt, in written order. The first is in_doubt.
          type: array
          items: {$ref: "#/components/schemas/Doubt"}
        carried_doubts:
          description: Its writes in doubt that hold shared keys, though their steps have carried on. Once it has ended, they are in doubts.
          type: array
          items: {$ref: "#/components/schemas/Doubt"}
        members:
          description: The settled writes of the group or the for_each whose turn it is, and then the rest of a group's batch. One that ended while it was set aside has the writes that no step shows.
          type: array
          items:
            type: object
            required: [step, status]
            properties:
              step: {type: string}
              index: {type: integer, description: Of an item of an at_once.}
              status: {enum: [completed, failed, in_doubt, unsettled]}
              args: {description: Of a settled one. Events leave it out.}
              output: {description: Of a completed one. Events leave it out.}
              error: {type: string}
              carried_on: {type: boolean}
              waits_for: {enum: [hold, shared_key, worker, retry], description: What keeps an unsettled one from being sent.}
              reason: {type: string, description: Why the last attempt of such a one failed.}
        next_step:
          description: The tool step after the committed ones. It is left out while its leader is further on than its log.
          type: object
          required: [id, tool]
          properties:
            id: {type: string}
            tool: {$ref: "#/components/schemas/Name"}
            blocked_by: {enum: [no_worker, shared_key], description: Why its call is not sent.}
            items: {type: integer, description: "How many items its for_each has, with any whose arguments cannot be evaluated."}
            items_done: {type: integer, description: "How many of those are over, and are never sent again."}
            idempotency_key: {type: string, description: The Idempotency-Key header of its write.}
            shared_key: {type: string, description: The idempotency_key that the runbook gives its write.}
            sent_at: {$ref: "#/components/schemas/Time", description: When the first attempt that may have arrived was released.}
            needed_output:
              description: For a write in doubt, JSON pointers to what is read of its output later. The empty one is the output itself, and the key `*` stands for each item or member.
              type: array
              items: {type: string}
            needed_by_sharers:
              description: The same for a write with a shared key, as far as other steps that give its tool a key read more.
              type: array
              items: {type: string}
        retrying:
          description: While the next step's call has failed and is tried again. A new leader may count afresh.
          type: object
          required: [step, attempts, reason]
          properties:
            step: {type: string}
            attempts: {type: integer, description: "How many have failed. With 0, nothing is tried, and reason says why."}
            reason: {type: string, description: Why the last one did.}
            checking_with: {type: string, description: "The write is not sent again: this read tool, which its `settle` names, is looking for it."}
        resolved_later:
          description: The words on doubts that a step had carried on past, whose entries never change.
          type: array
          items:
            type: object
            required: [step, write, resolved]
            properties:
              step: {type: string}
              write: {type: integer, description: Its place among the calls of its step.}
              resolved: {$ref: "#/components/schemas/Step/properties/resolved"}
        undelivered_notices:
          description: The notices that have met trouble, and are not known to have reached their tools. Only one that is `sending` is tried again.
          type: array
          items:
            type: object
            required: [status]
            properties:
              tool: {$ref: "#/components/schemas/Name"}
              status: {enum: [sending, in_doubt, failed]}
              error: {type: string}
        undoing:
          description: Set while it takes back its writes.
          type: object
          properties:
            error: {type: string, description: The failure that began it. Absent if a cancel did.}
        undone:
          description: The undos that are settled, in the order in which they were made. Each has its step's id.
          type: array
          items: {$ref: "#/components/schemas/Step"}
        cancelled:
          description: Set from the cancel on, while a released write may keep the workflow from ending.
          type: object
          required: [by, at]
          properties:
            undo: {const: true, description: "It asked for the writes to be undone, and no plain cancel has followed."}
            by: {type: string}
            at: {$ref: "#/components/schemas/Time"}
        ended_at: {$ref: "#/components/schemas/Time"}
        output: {description: Of a completed workflow.}
        error: {type: string}
        stopped_at_step: {type: string, description: The step whose turn it was when a cancel or the deadline ended it.}
        would_write: {description: "The write at which a dry run stopped, with the status `cancelled`."}
    Lock:
      type: object
      required: [key, waiting, next]
      properties:
        key: {type: string}
        holder: {$ref: "#/components/schemas/WorkflowId"}
        waiting: {type: integer}
        next: {type: array, items: {$ref: "#/components/schemas/WorkflowId"}, description: The first 100 of those that wait.}
    Waiting:
      type: object
      required: [for]
      properties:
        key: {type: string, description: "Of the lock. Any other wait has a `step`."}
        for: {enum: [approval, signal, timer, hold, lock]}
        step: {type: string}
        message: {type: string}
        approvers: {type: array, items: {type: string}, description: Only a person in one of these groups may decide it.}
        barred: {type: array, items: {type: string}, description: "Those who may not, since they started or resumed it."}
        tool: {$ref: "#/components/schemas/Name"}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        deadline: {$ref: "#/components/schemas/Time", description: "The workflow's deadline, if it comes before `until` or there is none. The workflow fails then."}
    Doubt:
      type: object
      required: [step, attempt, sender_stopped, reason]
      properties:
        step: {type: string}
        index: {type: integer, description: "Of an item of a step with `at_once`, or of any item's undo, its place in the list."}
        attempt: {type: integer}
        sender_stopped: {type: boolean}
        args: {description: The arguments that this workflow sent. Lists leave them out. With shared_from they are in that workflow.}
        reason: {type: string}
        restored: {const: true, description: "The cluster of a backup may have made this write. An ended workflow shows such a doubt about a notice."}
        may_repeat: {const: true, description: "It is unsent, but may repeat a write whose shared key is from before an upgrade, a lost majority or a time that was set back."}
        halted: {const: true, description: "This workflow sends it no more, so `not_applied` only records that, and frees its shared key. Lists leave it out."}
        tool: {$ref: "#/components/schemas/Name", description: "As in next_step, for a member of a group or an ended workflow."}
        shared_key: {type: string, description: The same.}
        needed_output: {type: array, items: {type: string}, description: The same.}
        idempotency_key: {type: string, description: The same.}
        sent_at: {$ref: "#/components/schemas/Time", description: The same.}
        needed_by_sharers:
          description: As in next_step, where there is none, as for an ended workflow that holds a key. Lists leave it out.
          type: array
          items: {type: string}
        shared_from: {$ref: "#/components/schemas/WorkflowId"}
    Step:
      type: object
      required: [id, status]
      properties:
        id: {type: string}
        index: {type: integer, description: "Of the undo of an item, its place in the list."}
        status: {enum: [completed, skipped, failed, in_doubt]}
        output_digest: {type: string, description: "With `digests`, the first 128 bits of the SHA-256 of the output's text, in hex."}
        args: {}
        output: {description: "An approval's is {approved, by, at, comment}."}
        error: {type: string}
        shared: {const: true, description: "The reply to this read, or to one of its items, was given to another workflow's call."}
        shared_from: {$ref: "#/components/schemas/WorkflowId"}
        settled_by: {type: string, description: "The read tool that found this write, or one of its items, after its outcome was unknown."}
        carried_on: {const: true, description: The runbook says to go on after this failure or doubt.}
        resolved:
          type: object
          required: [by, at, outcome, forced]
          properties:
            by: {type: string}
            at: {$ref: "#/components/schemas/Time"}
            outcome: {enum: [applied, not_applied]}
            forced: {type: boolean}
            new_key: {const: true, description: It was sent again under a new Idempotency-Key.}
            items:
              description: Of a for_each, every item that was resolved. The fields above are the first one's.
              type: array
              items:
                type: object
                required: [index, by, at, outcome, forced]
                properties:
                  index: {type: integer}
                  by: {type: string}
                  at: {$ref: "#/components/schemas/Time"}
                  outcome: {enum: [applied, not_applied]}
                  forced: {type: boolean}
                  new_key: {const: true, description: It was sent again under a new Idempotency-Key.}
    Cancel:
      type: object
      additionalProperties: false
      properties:
        undo: {type: boolean, default: false, description: "Also undo the applied writes that have an `undo`, last first."}
    Resolve:
      type: object
      required: [step, attempt, outcome]
      additionalProperties: false
      properties:
        step: {type: string}
        index: {type: integer, minimum: 0, description: "Which item. A step with `at_once` needs it."}
        attempt: {type: integer}
        outcome: {enum: [applied, not_applied]}
        output: {description: "With `applied`: what to commit as the tool's reply.", default: null}
        force: {type: boolean, description: "With `not_applied`, even if the sender might still send. With `applied`, even if the output does not fit what reads it later."}
        new_key: {type: boolean, description: "With `not_applied`: its later attempts have one new Idempotency-Key. It gets 409 unless the doubt has `sender_stopped`, even with `force`."}
        send_rest: {type: boolean, description: "After a restore: the old cluster made none of this workflow's later writes, so they are sent without asking."}
    Decision:
      type: object
      required: [step]
      additionalProperties: false
      properties:
        step: {type: string}
        comment: {type: string, maxLength: 4096}
    Timeline:
      description: Fields that end in `_at_ms` count from the workflow's start. No guessed value is in it.
      type: object
      required: [id, runbook, mode, status, started_at, wait_ms, serial_ms, steps]
      properties:
        id: {$ref: "#/components/schemas/WorkflowId"}
        runbook: {$ref: "#/components/schemas/Name"}
        mode: {$ref: "#/components/schemas/Mode"}
        status: {$ref: "#/components/schemas/Status"}
        started_at: {$ref: "#/components/schemas/Time"}
        prepared_at: {$ref: "#/components/schemas/Time"}
        wait_ms: {type: integer, description: "To the end, or else to the last committed step."}
        serial_ms: {type: integer, description: "The same steps, with the same tool times, one after another."}
        parallel_ms: {type: integer, description: "The same steps, with the same tool times, in parallel mode. Shown once the workflow has ended."}
        steps:
          type: array
          items:
            type: object
            required: [id, status, turn_at_ms, sent_at_ms, replied_at_ms, confirmed_at_ms, queue_ms, tool_ms,
                       serial_start_at_ms, serial_end_at_ms, attempts, guessed]
            properties:
              id: {type: string}
              status: {enum: [completed, skipped, failed, in_doubt]}
              turn_at_ms: {type: integer, description: When every earlier step's result was in.}
              sent_at_ms: {type: integer, description: Before `turn_at_ms` for a call made early.}
              replied_at_ms: {type: integer}
              confirmed_at_ms: {type: integer}
              queue_ms: {type: integer, description: From its turn until its last attempt was sent.}
              tool_ms: {type: integer, description: For how long it had a call open that it used.}
              failed_ms: {type: integer, description: "For how long, in its turn, it had calls open that failed and were made again."}
              idle_ms: {type: integer, description: "From its turn until it was confirmed, the time with no call open."}
              commit_ms: {type: integer, description: From confirmed to durable. Known once the workflow has ended; for its last steps only while it is recent.}
              serial_start_at_ms: {type: integer}
              serial_end_at_ms: {type: integer}
              items: {type: integer, description: How many its for_each has.}
              attempts: {type: integer, description: "Over all its items, or all the rounds of a poll."}
              prepared: {type: boolean, description: "The call was sent before the submission, so `sent_at_ms` is negative."}
              guessed_calls: {type: integer}
              shared: {type: boolean, description: "It used another workflow's call. sent_at_ms is then when it began to wait for that, and attempts counts only its own."}
              guessed: {type: boolean, description: The call was made on a guess that proved right.}
        not_early: {$ref: "#/components/schemas/LateReads", description: Of its runbook as it is now. Absent in serial mode.}
        stopped:
          description: The step whose turn it was when a cancel or the deadline ended the workflow.
          type: object
          required: [id, turn_at_ms]
          properties:
            id: {type: string}
            turn_at_ms: {type: integer}
            idle_ms: {type: integer, description: For how long it had waited for a time or a person. Absent if it waited for a tool.}
        discarded:
          description: Calls that no committed step used. Shown once the workflow has ended.
          type: array
          items:
            type: object
            required: [index, sent_at_ms]
            properties:
              index: {type: integer, description: The step's place in the runbook.}
              step: {type: string, description: Absent for a step that the workflow never reached.}
              sent_at_ms: {type: integer}
              replied_at_ms: {type: integer, description: Absent if the call was still open.}
              prepared: {type: boolean}
              refuted_by: {type: string, description: The first step whose result differed from a guess under the call.}
              kind: {type: string, enum: [scout, hint], description: Absent unless the reply served only as a guess.}
    WorkflowPage:
      type: object
      required: [workflows]
      properties:
        workflows: {type: array, items: {$ref: "#/components/schemas/WorkflowSummary"}}
        next: {type: string, description: Absent on the last page.}
    WorkflowSummary:
      type: object
      required: [id, runbook, status, started_at, committed_steps]
      properties:
        id: {$ref: "#/components/schemas/WorkflowId"}
        namespace: {$ref: "#/components/schemas/Name"}
        runbook: {$ref: "#/components/schemas/Name"}
        status: {$ref: "#/components/schemas/Status"}
        started_at: {$ref: "#/components/schemas/Time"}
        ended_at: {$ref: "#/components/schemas/Time"}
        committed_steps: {type: integer}
        runbook_version: {type: integer, description: "Absent, like labels, if it began before the upgrade to 0.4 had ended."}
        labels: {$ref: "#/components/schemas/Labels"}
        dry_run: {const: true}
        waiting: {$ref: "#/components/schemas/Waiting"}
        in_doubt: {$ref: "#/components/schemas/Doubt"}
        doubt_count: {type: integer, description: "How many of a group's writes are in doubt, if several are. `in_doubt` is the first."}
    BulkCancel:
      type: object
      additionalProperties: false
      properties:
        status: {enum: [running, waiting, in_doubt]}
        runbook: {$ref: "#/components/schemas/Name"}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        labels: {$ref: "#/components/schemas/Labels", description: Only those that have them all.}
        restored: {type: boolean, description: Only doubts about what the cluster of a backup did.}
        workflows: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BulkItem"}}
    BulkResolve:
      type: object
      additionalProperties: false
      properties:
        runbook: {$ref: "#/components/schemas/Name"}
        step: {type: string}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        labels: {$ref: "#/components/schemas/Labels", description: Only those that have them all.}
        restored: {type: boolean, description: Only doubts about what the cluster of a backup did.}
        workflows: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BulkItem"}}
        outcome: {enum: [applied, not_applied]}
        output: {default: null}
        force: {type: boolean, description: "With `not_applied`, even if a worker might still send it. With `applied`, even if the output does not fit what reads it later."}
        new_key: {type: boolean, description: "With `not_applied`: its later attempts have one new Idempotency-Key. It gets 409 unless the doubt has `sender_stopped`, even with `force`."}
        send_rest: {type: boolean, description: "After a restore: the old cluster made none of this workflow's later writes, so they are sent without asking."}
        not_undone: {type: boolean, description: "After a restore: the old cluster undid none of these workflows' writes. Without it, those that it may have undone are left out or refused."}
    BulkItem:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/WorkflowId"}
        namespace: {$ref: "#/components/schemas/Name"}
        runbook: {$ref: "#/components/schemas/Name"}
        status: {$ref: "#/components/schemas/Status"}
        step: {type: string, description: The step in doubt. Resolving needs it.}
        attempt: {type: integer, description: The attempt in doubt. Resolving needs it.}
        shared_from: {$ref: "#/components/schemas/WorkflowId", description: The workflow whose write is in doubt. Resolving needs it in the list too.}
        restored: {const: true}
        error: {type: string, description: Why this one was refused.}
        unavailable: {const: true, description: "The error is no refusal, and the change may have been made."}
    BulkResult:
      type: object
      required: [preview, workflows, more]
      properties:
        preview: {type: boolean}
        workflows: {type: array, items: {$ref: "#/components/schemas/BulkItem"}}
        more: {type: boolean, description: More may fit the filter than a preview shows.}
        left_out: {type: array, items: {$ref: "#/components/schemas/BulkItem"}, description: "Those that fit, but share the write of a workflow that does not."}
    Namespace:
      type: object
      required: [name, tools, runbooks]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        tools: {type: integer}
        runbooks: {type: integer}
        format: {type: integer, description: "The cluster's format. `POST /apply` needs 4."}
    Quota:
      type: object
      additionalProperties: false
      properties:
        max_live: {type: integer, minimum: 0, maximum: 100000000, description: Workflows that have not ended.}
        max_rate: {type: number, minimum: 0, maximum: 100000000, description: New workflows a second.}
    Hosts:
      type: object
      required: [allow, barred_tools]
      properties:
        allow: {type: array, items: {type: string}}
        barred_tools: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Namespaces:
      type: object
      required: [namespaces]
      properties:
        namespaces: {type: array, items: {$ref: "#/components/schemas/Namespace"}}
        next: {type: string, description: The cursor of the next page.}
    Document: {type: object, description: "One tool, runbook or route. Its `kind` and `name` may be left out."}
    Definition:
      type: object
      required: [name, version, digest, changed_by, changed_at]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        version: {type: integer}
        digest: {type: string}
        changed_by: {type: string}
        changed_at: {$ref: "#/components/schemas/Time"}
        owner: {type: string, description: Left out if it has none.}
        runbook: {$ref: "#/components/schemas/Name", description: The one that a route starts.}
        effect: {enum: [read, live-read, write], description: Of a tool.}
        tools: {type: array, items: {$ref: "#/components/schemas/Name"}, description: Those that a runbook calls.}
        document: {type: object, description: Left out of lists.}
        included: {type: object, description: "By name, the runbooks that it includes, as they were when it was applied. Left out of lists."}
        text: {type: string, description: A runbook as YAML. Its comments are not kept.}
        oldest_version: {type: integer, description: The first that is still kept.}
    Apply:
      type: object
      required: [documents]
      additionalProperties: false
      properties:
        documents: {type: array, items: {type: object}, description: "Definitions in any order, each with its `kind` and `name`."}
        owner: {type: string, minLength: 1, maxLength: 200, description: "Whom they will belong to. Left out, each keeps its owner."}
        take_from: {type: string, minLength: 1, maxLength: 200, description: "Another owner, whose they may be now. It needs `owner`."}
        prune: {type: boolean, default: false, description: "Deletes the owner's definitions that `documents` lacks. It needs `owner` and a document."}
        dry_run: {type: boolean, default: false, description: Answers the same and changes nothing.}
    LateReads:
      description: The reads of a runbook that wait for their turns only because of caches.
      type: object
      required: [reads, unit, at_stake]
      properties:
        reads:
          type: array
          items:
            type: object
            required: [step, tool, why]
            properties:
              step: {type: string}
              tool: {$ref: "#/components/schemas/Name"}
              why: {type: string}
        unit: {enum: [ms, calls], description: It is calls until the steps have been timed.}
        at_stake: {type: integer, description: "How much sooner a run could end, if they started early and every guess were right."}
    Applied:
      type: object
      required: [tools, runbooks, routes, changes, adopted, warnings, older]
      properties:
        changes:
          description: Each definition that differs.
          type: array
          items:
            type: object
            required: [kind, name, change]
            properties:
              kind: {enum: [tool, runbook, route]}
              name: {$ref: "#/components/schemas/Name"}
              change: {enum: [created, changed, deleted]}
        adopted:
          description: Each that exists, and passes to this owner.
          type: array
          items:
            type: object
            required: [kind, name]
            properties:
              kind: {enum: [tool, runbook, route]}
              name: {$ref: "#/components/schemas/Name"}
              from: {type: string, description: Left out if it had no owner.}
        warnings: {type: array, items: {type: string}, description: Names each routed runbook that has no on_failure.}
        routes: {type: array, items: {$ref: "#/components/schemas/Definition"}}
        tools: {type: array, items: {$ref: "#/components/schemas/Definition"}}
        runbooks: {type: array, items: {$ref: "#/components/schemas/Definition"}}
        not_early:
          type: object
          description: By runbook, for those that were applied or call a tool that was.
          additionalProperties: {$ref: "#/components/schemas/LateReads"}
        older:
          type: array
          description: The runbooks whose older versions keep the request that a tool had, in any workflow that is open.
          items:
            type: object
            required: [runbook, tools]
            properties:
              runbook: {$ref: "#/components/schemas/Name"}
              tools: {type: array, items: {$ref: "#/components/schemas/Name"}}
              before: {$ref: "#/components/schemas/Time", description: Those workflows began before then. Absent if the runbook is deleted.}
    Tools:
      type: object
      required: [tools]
      properties:
        tools: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    Routes:
      type: object
      required: [routes]
      properties:
        routes: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    Runbooks:
      type: object
      required: [runbooks]
      properties:
        runbooks: {type: array, items: {$ref: "#/components/schemas/Definition"}}
    AlertRoutes:
      type: object
      required: [routes]
      additionalProperties: false
      properties:
        warnings: {type: array, readOnly: true, items: {type: string}, description: "Only in the answer to a PUT, if a routed runbook has no on_failure."}
        routes:
          description: The first that fits an alert is used.
          type: array
          maxItems: 1000
          items:
            type: object
            required: [runbook]
            additionalProperties: false
            properties:
              match: {type: object, additionalProperties: {type: string}, description: Labels and their exact values.}
              on_resolved: {type: string, description: "A signal step of the runbook, which gets the resolved alert."}
              runbook: {$ref: "#/components/schemas/Name"}
              input:
                description: |
                  Input fields, each with the part of the alert that fills it: `labels.NAME`, `annotations.NAME`,
                  `labels`, `annotations`, `startsAt`, `fingerprint` or `generatorURL`. By default, each input that the
                  runbook declares is filled by its name, and a runbook that declares none gets those last five.
                type: object
                additionalProperties: {type: string}
              mode: {$ref: "#/components/schemas/Mode"}
              priority: {$ref: "#/components/schemas/Priority"}
              labels: {$ref: "#/components/schemas/Labels", description: "The workflow's labels, each with the text of the alert that fills it, such as `labels.service`."}
              prepare:
                description: Prepares each workflow while its alert is still pending.
                type: object
                required: [tool]
                additionalProperties: false
                properties:
                  tool: {type: string, description: "A read tool whose output is the `data.groups` of Prometheus's `/api/v1/rules`."}
                  ahead: {type: string, default: 30s, description: "How long before the alert fires, from 1s to 30s."}
                  labels:
                    description: The external labels that the route's match or input needs.
                    type: object
                    additionalProperties: {type: string}
    Alerts:
      description: Alertmanager's payload, version 4. Other fields are ignored.
      type: object
      required: [alerts]
      properties:
        alerts:
          type: array
          items:
            type: object
            required: [status, labels, startsAt, fingerprint]
    AlertResults:
      type: object
      required: [alerts]
      properties:
        warnings: {type: array, items: {type: string}, description: Says if Alertmanager left alerts out of the delivery.}
        unlisted: {type: integer, description: "How many alerts were taken beyond the 10,000 that are listed."}
        alerts:
          type: array
          items:
            type: object
            required: [fingerprint, result]
            properties:
              fingerprint: {type: string}
              result: {enum: [started, repeat, deferred, resolved, no_route]}
              workflow: {$ref: "#/components/schemas/WorkflowId"}
    HoldRequest:
      type: object
      additionalProperties: false
      properties:
        reason: {type: string, maxLength: 4096}
    Guessing:
      description: The strictest of the settings for the cluster, the namespace, the runbook and the tool applies.
      type: object
      additionalProperties: false
      properties:
        enabled: {type: boolean, default: true}
        budget: {type: number, minimum: 0, maximum: 100, description: Wasted calls for each confirmed call.}
        unlimited: {type: boolean, default: false, description: Switches the guard off. Tools can be swamped.}
    Controls:
      type: object
      required: [holds, guessing]
      properties:
        holds: {type: array, items: {$ref: "#/components/schemas/Control"}}
        guessing: {type: array, items: {$ref: "#/components/schemas/Control"}}
    ServerLimits:
      type: object
      required: [servers]
      properties:
        servers:
          type: array
          items:
            type: object
            required: [server, max_concurrency, by, at]
            properties:
              server: {type: string}
              max_concurrency: {type: integer}
              by: {type: string}
              at: {$ref: "#/components/schemas/Time"}
    Control:
      type: object
      required: [level, by, at]
      properties:
        level: {enum: [cluster, namespace, runbook, tool]}
        namespace: {$ref: "#/components/schemas/Name"}
        name: {$ref: "#/components/schemas/Name"}
        by: {type: string}
        by_cluster: {type: boolean, description: "Whether a token of the cluster set it, so that no namespace's admin can change it."}
        at: {$ref: "#/components/schemas/Time"}
        reason: {type: string}
        enabled: {type: boolean}
        budget: {type: number}
        unlimited: {type: boolean}
    Statistics:
      description: Each coordinator counts from its own start.
      type: object
      required: [coordinators, runbooks, tools]
      properties:
        silent: {type: array, items: {type: string}, description: "The coordinators that did not answer, whose counts are missing."}
        coordinators: {type: array, items: {type: string}, description: Those that answered.}
        runbooks:
          type: array
          items:
            type: object
            required: [name, completed, failed, cancelled, wait_ms, serial_ms, saved_ms, calls, guessed_calls, wasted_calls]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              completed: {type: integer}
              failed: {type: integer}
              cancelled: {type: integer}
              wait_ms: {type: integer, description: "Summed over committed tool steps, like the next two."}
              serial_ms: {type: integer}
              saved_ms: {type: integer, description: "Against serial mode, with or without guesses."}
              not_early: {$ref: "#/components/schemas/LateReads"}
              saved_by_guessing_ms: {type: integer, description: "Against parallel mode, summed over ended workflows."}
              calls: {type: integer, description: Attempts of committed steps.}
              guessed_calls: {type: integer, description: Those that were made on a right guess.}
              wasted_calls: {type: integer}
              waste: {type: number, description: Wasted calls for each committed one.}
              accuracy: {type: number, description: The recent share of results that the first guess got right.}
              steps:
                type: array
                description: What the predictor has learned of each step.
                items:
                  type: object
                  required: [id, results, accuracy, median_ms]
                  properties:
                    id: {type: string}
                    results: {type: integer}
                    accuracy: {type: number, description: That of the part which is hardest to guess.}
                    median_ms: {type: integer, description: The tool's usual time for this step.}
                    parts:
                      type: array
                      description: What later steps ask of its output. Each is guessed by itself.
                      items:
                        type: object
                        properties: {uses: {type: string}, results: {type: integer}, accuracy: {type: number}}
              repeated_steps:
                type: array
                description: How long each poll and each for_each has taken as a whole.
                items:
                  type: object
                  required: [id, runs, mean_calls, mean_ms]
                  properties:
                    id: {type: string}
                    runs: {type: integer}
                    mean_calls: {type: number}
                    mean_ms: {type: integer}
        tools:
          type: array
          items:
            type: object
            required: [name, calls, guessed_calls, saved_ms, tool_ms]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              calls: {type: integer}
              guessed_calls: {type: integer}
              wasted_calls: {type: integer}
              waste: {type: number}
              accuracy: {type: number, description: The share of speculative calls that proved needed.}
              saved_ms: {type: integer, description: Tool time that passed before the step's turn.}
              tool_ms: {type: integer}
              open_calls: {type: integer}
              queued_calls: {type: integer}
              speculative_calls: {type: integer, description: Guessed and hedged calls that were sent.}
              too_many_requests: {type: integer, description: Calls that got a 429.}
              max_concurrency: {type: integer, description: As declared.}
              max_rate: {type: number, description: As declared.}
              found_concurrency: {type: number, description: As found from 429s and latency.}
              not_early: {type: string, description: "Why its reads wait for their turns, if caches are the reason."}
              throttled: {type: array, items: {type: string}, description: Why guessing is held back now.}
    Explanation:
      type: object
      required: [steps, unit, serial, parallel, speculative, brakes, sharing]
      properties:
        steps:
          type: array
          items:
            type: object
            required: [id, kind, reads]
            properties:
              id: {type: string}
              kind: {type: string}
              tool: {$ref: "#/components/schemas/Name"}
              reads: {type: array, items: {type: string}}
              after: {type: string, description: "The step that must be confirmed first, whatever is guessed."}
              median_ms: {type: integer}
              accuracy: {type: number}
        unit: {enum: [ms, calls], description: Of each critical path's time.}
        serial: {$ref: "#/components/schemas/CriticalPath"}
        parallel: {$ref: "#/components/schemas/CriticalPath"}
        speculative: {$ref: "#/components/schemas/CriticalPath", description: If every guess is right.}
        unmeasured: {type: array, items: {type: string}, description: "The steps that count as one call, though they may make many."}
        brakes: {type: array, items: {type: string}, description: What keeps it from going faster.}
        safety: {type: array, items: {type: string}, description: "What its lock keeps apart, and what a failure would undo."}
        advice:
          description: Changes that would make it faster, best first.
          type: array
          items:
            type: object
            required: [kind, steps, text]
            properties:
              kind: {type: string}
              steps: {type: array, items: {type: string}}
              text: {type: string}
              saves_ms: {type: integer}
              saves_calls: {type: integer}
        sharing:
          description: The reads that so many workflows with one input would make.
          type: object
          properties:
            workflows: {type: integer}
            unshared: {type: integer}
            now: {type: integer}
            possible: {type: integer}
            advice: {type: array, items: {type: string}}
    CriticalPath:
      type: object
      required: [time, path]
      properties:
        time: {type: integer}
        path: {type: array, items: {type: string}}
    TokenRequest:
      type: object
      required: [name, role]
      additionalProperties: false
      properties:
        name: {$ref: "#/components/schemas/Name"}
        role: {$ref: "#/components/schemas/Role"}
        expires: {type: string, description: "A duration such as `30d`, of at most `3650d`, after which the token is revoked."}
    Token:
      type: object
      required: [name, role]
      properties:
        name: {type: string, description: "A pool's is NAMESPACE/POOL, and goes with its pool."}
        role: {$ref: "#/components/schemas/Role"}
        namespace: {type: string, description: Absent for a token of the whole cluster.}
        created_by: {type: string}
        created_at: {$ref: "#/components/schemas/Time"}
        expires_at: {$ref: "#/components/schemas/Time"}
        restored: {type: boolean, description: "Set on a backup's token, which gets 503 until it is kept."}
        sha256: {type: string, description: "Of the secret of a worker's token, in hex."}
        token: {type: string, description: The secret. Only the answer that makes the token has it.}
        groups: {type: array, items: {type: string}, description: "A person's, in `whoami`."}
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}, description: "A person's first 1,000, in `whoami`. `role` and `namespace` are those of one of them."}
    GrantRequest:
      type: object
      required: [role]
      additionalProperties: false
      properties:
        role: {$ref: "#/components/schemas/Role", description: Any but `worker`.}
    Grant:
      type: object
      required: [group, role, created_by, created_at]
      properties:
        group: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        namespace: {type: string, description: Absent for a grant in the whole cluster.}
        created_by: {type: string}
        created_at: {$ref: "#/components/schemas/Time"}
        restored: {type: boolean, description: "Set on a backup's grant, which gives 503 until it is kept with the backup's tokens."}
    Grants:
      type: object
      required: [grants]
      properties:
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        next: {type: string, description: The cursor of the next page.}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        next: {type: string, description: The cursor of the next page.}
    Audit:
      type: object
      required: [entries]
      properties:
        entries:
          type: array
          items:
            type: object
            required: [at, by, action]
            properties:
              revision: {type: integer, description: "Of a change to definitions, access or controls."}
              at: {$ref: "#/components/schemas/Time"}
              by: {type: string}
              namespace: {$ref: "#/components/schemas/Name"}
              action: {type: string, description: "With a `target`: start, approve, refuse, resolve, cancel or resume. Otherwise the change, in words."}
              target: {$ref: "#/components/schemas/WorkflowId"}
        next: {type: string}
    PoolWorkers:
      type: array
      items:
        type: object
        required: [id, gateway, draining]
        properties:
          id: {type: string}
          gateway: {type: string, description: The coordinator that has its link.}
          draining: {type: boolean}
    Pool:
      type: object
      required: [name, created_by, created_at, workers]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        created_by: {type: string}
        created_at: {$ref: "#/components/schemas/Time"}
        restored: {type: boolean, description: "Set on a backup's pool, whose workers are refused until its token is kept."}
        workers: {$ref: "#/components/schemas/PoolWorkers"}
        token: {type: string, description: The secret. Only the answer that makes the pool has it.}
    Pools:
      type: object
      required: [pools]
      properties:
        pools: {type: array, items: {$ref: "#/components/schemas/Pool"}}
        next: {type: string}
    Cluster:
      type: object
      required: [balanced, coordinators, shards, workers]
      properties:
        cluster_id: {type: string}
        format: {type: integer, description: The format of what the cluster stores and sends.}
        upgrade_waits_for: {type: string, description: What keeps the cluster from this release's format.}
        restore_waits_for: {type: string, description: What an operator has yet to do while a restore holds every write.}
        growth: {$ref: "#/components/schemas/Growth"}
        backups: {$ref: "#/components/schemas/Backups"}
        growth_due: {type: string, description: "Why more shards would help, and the command."}
        balanced: {type: boolean, description: "Every shard has a leader, and no leader or replica is due to move."}
        survives_loss_of: {type: array, items: {type: string}, description: "In order, the regions that may each be lost now, with every group keeping a majority that is up."}
        placement_warnings: {type: array, items: {type: string}, description: "Of several regions or zones, each whose loss would stop the cluster, in words."}
        coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        removed: {type: array, items: {type: string}, description: "A coordinator has left once it is named here, and not under coordinators."}
        metadata: {$ref: "#/components/schemas/Group"}
        shards: {type: array, items: {$ref: "#/components/schemas/Group"}}
        workers:
          type: array
          items:
            type: object
            required: [id, token_name, open_calls, draining]
            properties:
              id: {type: string}
              region: {type: string}
              token_name: {type: string, description: "Of the token that it holds; root for the cluster's."}
              open_calls: {type: integer}
              draining: {type: boolean}
        pools:
          type: array
          items:
            type: object
            required: [namespace, name, workers]
            properties:
              namespace: {$ref: "#/components/schemas/Name"}
              name: {$ref: "#/components/schemas/Name"}
              workers: {$ref: "#/components/schemas/PoolWorkers"}
    Coordinator:
      type: object
      required: [id, zone, address, state, leaving]
      properties:
        id: {type: string}
        region: {type: string}
        zone: {type: string}
        witness: {type: boolean}
        address: {type: string}
        state: {enum: [ready, not_ready, unreachable]}
        leaving: {type: boolean}
        waiting_for: {type: string}
        refusing: {type: string, description: Why it takes no new workflow.}
        sick: {type: string, description: Why it gives its shards away.}
        replicas: {type: integer}
        leads: {type: integer}
        uptime_ms: {type: integer}
        clock_skew_ms: {type: integer}
        heap_used_bytes: {type: integer}
        heap_max_bytes: {type: integer}
        disk_free_bytes: {type: integer}
        disk_total_bytes: {type: integer}
        store_bytes: {type: integer}
        api: {type: string, description: The host and port of its API and console.}
        data_bytes: {type: integer, description: "All of its data directory, with the logs and snapshots."}
    Group:
      description: A shard, or the metadata group.
      type: object
      required: [group, term, replicas, moving, lag, live_workflows]
      properties:
        group: {type: integer}
        leader: {type: string}
        term: {type: integer}
        replicas: {type: array, items: {type: string}}
        moving: {type: boolean}
        lag: {type: integer, description: The most log entries that a replica on a coordinator that answers lacks.}
        live_workflows: {type: integer}
        waiting_for: {type: string}
    BackupSchedule:
      type: object
      required: [every, to, keep]
      additionalProperties: false
      properties:
        every: {type: string, description: "A duration of 10s or more.", examples: [5m]}
        to: {type: string, maxLength: 512, examples: ["s3://bucket/prefix"]}
        keep: {type: integer, minimum: 1, maximum: 10000, description: "Older backups are deleted, with whatever only they need."}
        endpoint: {type: string, maxLength: 512, description: "The URL of a server that is not AWS. The bucket is named in the path."}
    Backups:
      type: object
      description: The schedule's fields are absent while backups are off.
      properties:
        every: {type: string}
        to: {type: string}
        keep: {type: integer}
        endpoint: {type: string}
        last:
          type: object
          description: The newest whole backup.
          required: [at, name, bytes, uploaded_bytes]
          properties:
            at: {type: string, format: date-time, description: It holds all that was shown before this time.}
            name: {type: string, description: Of its index in the bucket.}
            bytes: {type: integer, description: Of all that it holds.}
            uploaded_bytes: {type: integer, description: What the bucket lacked.}
        warning: {type: string, description: "Why there may be no recent backup: a failure, a delay, or a restore."}
    Placement:
      type: object
      additionalProperties: false
      properties:
        lead_in:
          type: array
          maxItems: 256
          items: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
          description: "The regions to lead in. While it is empty, or none there can lead, any coordinator but a witness leads."
        replicas: {type: integer, minimum: 1, maximum: 5, description: "It may rise from 3 to 5, given five coordinators. Any other change gets 400."}
    Grow:
      type: object
      required: [shards]
      additionalProperties: false
      properties:
        shards: {type: integer, minimum: 1, maximum: 512}
    Growth:
      type: object
      description: The latest order to multiply the shards.
      required: [stage, from, to]
      properties:
        stage: {enum: [founding, copying, sealing, done, abandoned]}
        from: {type: integer}
        to: {type: integer}
        copied_workflows: {type: integer}
        waiting_for: {type: string}
        setback: {type: string, description: Why its last attempt was given up.}
    GoOn:
      type: object
      required: [accept_loss]
      additionalProperties: false
      properties:
        accept_loss: {const: true}
        disks_intact: {type: boolean, default: false, description: "Your word that no running coordinator's disk is an old copy, as after a power cut. The cluster is then treated as restored only if a loss shows."}
    InitResult:
      type: object
      required: [outcome, detail]
      properties:
        outcome: {type: string, enum: [founded, exists, refused], description: "Only `founded` has changed anything. `refused` means that the configs do not fit together."}
        detail: {type: string}
    WentOn:
      type: object
      required: [groups]
      properties:
        groups: {type: object, additionalProperties: {type: string}, description: "For each group that waited, `resumed`, or why it could not go on."}
        restore_waits_for: {type: string, description: What an operator has yet to do while a restore holds every write.}
