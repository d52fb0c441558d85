kind: runbook
name: database-locks
description: Finds whose session blocks a database, and ends it once a person agrees.
inputs:
  database: string
# A person takes longer to agree than a prepared read is old.
prepare: true
steps:
  - id: blocker
    tool: blocking-session
    args: {database: "${{ input.database }}"}
  - id: clear
    if: steps.blocker == null
    end: completed
    output: {ended: false}
  - id: sessionless
    if: steps.blocker.pid == 0
    end: failed
    reason: "a prepared transaction holds the lock, and only its owner can settle it: ${{ steps.blocker.prepared }}"
  - id: owner
    tool: service-record
    args: {name: "${{ steps.blocker.service }}"}
  - id: log
    tool: log-tail
    args: {path: "${{ steps.owner.log }}", tail: 20}
  - id: consent
    approval:
      message: "End the session of ${{ steps.blocker.service }}, which belongs to ${{ steps.owner.team }}? Its log ends: ${{ steps.log.content }}"
  - id: stop
    tool: end-session
    args: {pid: "${{ steps.blocker.pid }}", since: "${{ steps.blocker.since }}"}
output: {ended: true}
