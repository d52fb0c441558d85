# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: logs-insights
description: >
  A CloudWatch Logs Insights query. Takes group and query, and start and end in seconds since 1970.
  Gives the rows, each a list of {field, value}, and fails if there are 10,000 or more.
# AWS charges for the bytes that a query scans, also if it was started on a wrong guess.
# This allows one wasted query for every four that are needed:
#   forkline guessing on tool logs-insights --budget 0.25
effect: read
url: https://logs.eu-west-1.amazonaws.com
aws:
  region: eu-west-1
  service: logs
  access_key_id: AWS_ID
  secret_access_key: AWS_KEY
headers:
  Content-Type: application/x-amz-json-1.1
  X-Amz-Target: Logs_20140328.StartQuery
body:
  logGroupName: ${{ args.group }}
  queryString: ${{ args.query }}
  startTime: ${{ args.start }}
  endTime: ${{ args.end }}
# Every request is a signed POST, so no cache can give one query the result of another.
uncached: true
job:
  id: body.queryId
  every: 1s
  poll:
    headers: {X-Amz-Target: Logs_20140328.GetQueryResults}
    body: {queryId: "${{ job_id }}"}
  done: body.status == 'Complete'
  # A query stops at 10,000 rows unless it says otherwise, and a reply holds no more.
  failed: >
    body.status in ['Failed', 'Cancelled', 'Timeout'] ? body.status
    : body.status == 'Complete' && (body.?nextToken.orValue('') != '' || size(body.results) >= 10000)
    ? 'there may be more rows than these' : null
  cancel:
    headers: {X-Amz-Target: Logs_20140328.StopQuery}
    body: {queryId: "${{ job_id }}"}
# Here this error means that too many queries are open. Elsewhere it may be a lasting quota.
outcome: "status == 400 && body['__type'].contains('LimitExceeded') ? 'not_applied' : null"
output: body.results
timeout: 2m
retry_for: 3m
# Each open query polls once a second, and the account's quota of polls is shared.
max_concurrency: 5
