# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: splunk
description: A search job. Takes search, earliest and latest. Gives its rows, and fails if there are over 1,000.
# Searches start on guesses, so give the token a role that can only search.
effect: read
url: https://splunk.example:8089
headers:
  Authorization: Bearer ${{ secrets.SPLUNK_TOKEN }}
path: /services/search/jobs
form:
  search: ${{ args.search }}
  earliest_time: ${{ args.earliest }}
  latest_time: ${{ args.latest }}
  output_mode: json
  # If its worker dies, Splunk cancels the job once nobody has polled it for a minute.
  auto_cancel: 60
# Each search has an id of its own, so no cache can give one query the result of another.
uncached: true
job:
  id: body.sid
  poll:
    path: /services/search/jobs/${{ job_id }}
    query: {output_mode: json}
  # A job that is still being set up answers 204.
  done: status == 200 && body.entry[0].content.dispatchState == 'DONE'
  # A job is also DONE if it was cut short, or if an indexer was down.
  failed: >
    status != 200 ? null
    : cel.bind(job, body.entry[0].content,
        job.isFailed ? job.?messages[?0].?text.orValue('Splunk gives no reason')
        : job.dispatchState != 'DONE' ? null
        : job.?isFinalized.orValue(false) ? 'the search was cut short'
        : job.?resultCount.orValue(0) > 1000 ? 'there are over 1,000 rows'
        : job.?messages.orValue([]).filter(m, m.type in ['WARN', 'ERROR', 'FATAL'])[?0].?text.orValue(null))
  fetch:
    path: /services/search/v2/jobs/${{ job_id }}/results
    query: {output_mode: json, count: 1000}
  cancel:
    path: /services/search/jobs/${{ job_id }}/control
    form: {action: cancel}
output: body.results
timeout: 2m
retry_for: 3m
# A cautious start: raise it to the role's quota of search jobs.
max_concurrency: 3
