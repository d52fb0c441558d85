# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: elasticsearch
description: An asynchronous search. Takes index, and the search's body as request. Gives its response.
effect: read
url: https://elasticsearch.example:9200
headers:
  Authorization: ApiKey ${{ secrets.ELASTIC_KEY }}
path: /${{ args.index }}/_async_search
# Each poll extends the search's life, so it ends a minute after its worker does.
# A pattern that matches no index which the key may read would otherwise count as "no hits".
query: {keep_alive: 1m, allow_no_indices: false}
body: ${{ args.request }}
# Each search has an id of its own, so no cache can give one query the result of another.
uncached: true
job:
  # A search that ends within a second has no id: the submit's reply is its result.
  id: body.?id
  poll:
    path: /_async_search/${{ job_id }}
    query: {keep_alive: 1m, wait_for_completion_timeout: 5s}
  every: 10ms
  done: "!body.is_running"
  # On one cluster, is_partial is false even if a shard failed or the search timed out.
  failed: >
    body.is_running ? null
    : body.is_partial ? 'the result is partial'
    : body.response.?timed_out.orValue(false) ? 'the search timed out'
    : body.response.?_shards.?failed.orValue(0) > 0 ? 'some shards failed'
    : int(body.response.?_shards.?successful.orValue(0)) < int(body.response.?_shards.?total.orValue(0))
      ? 'some shards did not answer'
    : int(body.response.?_clusters.?successful.orValue(0)) < int(body.response.?_clusters.?total.orValue(0))
      ? 'some clusters did not answer in full'
    : int(body.response.?_shards.?total.orValue(1)) == 0 ? 'no shard was searched'
    : null
  cancel:
    method: DELETE
    path: /_async_search/${{ job_id }}
# A search that has failed is described with the status of its error.
outcome: "has(body.is_running) ? 'applied' : null"
output: body.response
timeout: 2m
retry_for: 3m
