# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: athena
description: An Athena query. Takes sql. Gives the rows as lists of text, the columns' names first.
# Queries start on guesses, so give the key a role that can only read. Each is charged for, and
# this allows one wasted query for every four that are needed:
#   forkline guessing on tool athena --budget 0.25
effect: read
url: https://athena.eu-west-1.amazonaws.com
aws:
  region: eu-west-1
  service: athena
  access_key_id: AWS_ID
  secret_access_key: AWS_KEY
headers:
  Content-Type: application/x-amz-json-1.1
  X-Amz-Target: AmazonAthena.StartQueryExecution
body:
  QueryString: ${{ args.sql }}
  WorkGroup: primary
  ClientRequestToken: ${{ idempotency_key }}
# Every request is a signed POST, so no cache can give one query the result of another.
uncached: true
job:
  id: body.QueryExecutionId
  poll:
    headers: {X-Amz-Target: AmazonAthena.GetQueryExecution}
    body: {QueryExecutionId: "${{ job_id }}"}
  done: body.QueryExecution.Status.State == 'SUCCEEDED'
  failed: >
    body.QueryExecution.Status.State in ['FAILED', 'CANCELLED']
    ? body.QueryExecution.Status.?StateChangeReason.orValue('Athena gives no reason') : null
  fetch:
    headers: {X-Amz-Target: AmazonAthena.GetQueryResults}
    body: "${{ {'QueryExecutionId': job_id, ?'NextToken': args.?page} }}"
  cancel:
    headers: {X-Amz-Target: AmazonAthena.StopQueryExecution}
    body: {QueryExecutionId: "${{ job_id }}"}
pages:
  max: 5
  next: {page: "${{ body.?NextToken }}"}
output: body.ResultSet.Rows.map(row, row.Data.map(cell, cell.?VarCharValue.orValue(null)))
timeout: 5m
max_concurrency: 5
