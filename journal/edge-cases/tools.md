# Tools

## Changing a tool

A change counts from the next call, also for a write that is held or queued, in every workflow of a runbook's current version. All later attempts at a write use the definition of its first. A read step in its turn starts again, unless only limits, `description`, `fresh_for` or `never_guess` have changed. Under a new `timeout` or `retry_for` it keeps the replies that it has. A job whose request has changed is replaced.
A workflow keeps the `effect` that each tool had when it started. A tool that has changed from a read to a write, or back, keeps its whole old definition there.

To change a tool and its callers together, give them to one `forkline apply`. Workflows of a replaced or deleted version, resumed ones too, go on making the requests that the tools made beside that version last.
So to mend the request of a workflow that is open, change the tool first and the runbook later. A new host gets the old requests too, so give another vendor's tool another name.
If the old request cannot be made at the current place, the step fails unsent, and a notice is reported lost. That is so between a `url` and a `command`, with credentials that do not suit it, and in a pool where the tool has another `effect`.
A write that is known not to be applied fails too, if its next attempt would go to a pool that its tool has left.

| For a workflow of an older version | Comes from |
| --- | --- |
| The request, with its headers, and how its reply is read | The tool that stood beside that version last |
| The `pool`, scheme, host and port; `tls`, `oauth` and `aws`; `Authorization`, `Cookie` and headers that read a secret; limits and times | The current tool |
| The path and query of `url` | The old tool. A later change of nothing but the `url`, with no caller in the same `apply`, reaches every version that had that path. |
| `deduplicates` and `not_applied` | The current tool if its request is the same. Otherwise only what both declare counts. |
| `affects`, `fresh_for`, `uncached`, `share_for` and `never_guess` | The stricter of the two |

## What a tool receives

| Header | Value |
| --- | --- |
| `Forkline-Workflow`, `Forkline-Step` | The two ids. A scout or a hint has the id of the step that it is for. |
| `Forkline-Speculative` | `true` on a call that rests on a guess, and otherwise absent. |
| `Idempotency-Key` | On writes. Every attempt at one write has the same key and the same body, unless a person asks for a new key. After a restore, a write whose bytes are not in the backup gets a new key. |
| `Cache-Control` | `no-cache, no-store` on every read, GET and HEAD, unless the tool sets that header. See caches. |
| `traceparent` | If the workflow has a trace. |

| What happened | Read | Write |
| --- | --- | --- |
| 2xx | its body is the output | the same |
| 2xx with an HTML page, such as a proxy's for signing in, even an empty one. With a firewall's challenge in `x-amzn-waf-action`, `cf-mitigated` or `x-vercel-mitigated`. Or with a body that could hide one: in a coding other than `gzip`, `deflate`, `br` or `zstd`, or damaged from its start under a vague type or none | fails | unknown |
| 2xx with another body that cannot be used | fails | completes with `null` and an `error` |
| 2xx that comes before the request is all sent | retried | unknown |
| No connection, a failed TLS handshake, or a missing secret | retried | retried |
| 429; for a write, any `not_applied` status | retried | retried |
| Time-out, a reply that breaks off, 408, 499, 5xx | retried | unknown |
| A redirect within the origin of `url` | followed | unknown |
| Any other 3xx | fails | unknown |
| 409, to a resend | | retried, since the first attempt may still be running |
| Any other 4xx | fails | fails |

An unknown write is resent if its tool `deduplicates`, and is `in_doubt` otherwise. A tool's
`outcome` expression overrides the table. An error quotes the first 400 characters of the reply.

Retries back off, honour `Retry-After` (the longest, if there are several), and end with `retry_for`. They end at once if a `Retry-After` is longer than what is left of it, also one that a read got before its turn, unless it was a guess, or guesses may have caused it, or a copy may have. Once its leader has logged it, a read's pause holds for that workflow's step and request, under every leader. Only a change that can alter the request ends it, such as a mended `url`. It does not stop a hedge that is already at a worker.
`timeout` counts only the tool's time: not a pause of the worker, nor its work before it connects.
Once one attempt at a write is unknown, the write can only complete or be in doubt. While a step is being retried, `forkline get` and the console show the last error.

## Replies

| The body | What it is read as |
| --- | --- |
| Empty, but for a 2xx under an HTML type | `null` |
| A JSON object or list | JSON, whatever its Content-Type |
| Any other `text/plain`, but for a write's 2xx that is an HTML page | A string, exactly as it came: `1.10` is `"1.10"` |
| A bare number, `true`, `false` or `null` | JSON under a JSON type, or none. Otherwise a string, as it came |
| Any other JSON, unless its type is NDJSON | JSON |
| JSON that is cut off or broken; with a 2xx, an HTML page, a firewall's challenge, or `text/html` that holds HTML tags other than a last `<br>` | Nothing: it cannot be used |
| Anything else, such as XML or NDJSON | A string in `output` and `outcome`. Without `output`, it cannot be used. `json.decodeLines(body)` also takes a body of one line, or none. |

With `replies: text`, every body is a string, even an empty one, a page, or a log line that looks like JSON. Only a firewall's challenge is not. A stray byte reads as U+FFFD.

Workers ask for uncompressed replies unless the tool sets `Accept-Encoding`, and decode `gzip` and `deflate` either way. Text is UTF-8
unless a byte order mark, the Content-Type's `charset` or else an XML declaration says otherwise, and JSON that is valid UTF-8 is read as that under any `charset`.
Another compression, damaged bytes, or more than a line break after the end of a compressed stream make the body unusable, and the error says which.

Chunks override a length, and that connection is not used again. Over TLS, a 2xx with neither a length nor chunks is whole only if its server closes the connection properly, or the body is compressed or is one JSON object or list.
Otherwise a read is retried, and a write's body cannot be used. That also holds, on any connection, if such a body is JSON that is cut off under `text/plain`, or is said to be compressed and is empty.
A 206 with some of the bytes cannot be used unless the tool sets `Range`.

A body may be 4 MiB once it is decompressed. For an HTTP tool with `output` it may be 32 MiB, if the output is at most 4 MiB and the expression reads at most
a million values of it. A list that the expression loops over counts whole. On a worker with a heap under 800 MiB, both bounds shrink with the heap.
When many large replies arrive at once, they wait their turn, and that is no part of `timeout`.

## Any HTTP API

Integrations has tested definitions for common tools.

```yaml
kind: tool
name: scale
effect: write
url: https://kubernetes.example:6443
method: PATCH
path: /apis/apps/v1/namespaces/shop/deployments/${{ args.name }}/scale
headers:
  Authorization: Bearer ${{ secrets.KUBE_TOKEN }}
  Content-Type: application/merge-patch+json
body: {spec: {replicas: "${{ args.replicas }}"}}
output: {replicas: "${{ body.spec.replicas }}"}
tls: {ca: KUBE_CA}
```

| Field | Meaning | Default |
| --- | --- | --- |
| `method` | `GET`, `HEAD` or `POST`; for a write, also `PUT`, `PATCH` or `DELETE`. | `POST` |
| `path` | Added to the path of `url`. | |
| `encode_slashes` | Arguments that may hold slashes in `path`. They are sent as `%2F`, as GitLab needs for `shop/cart`. S3 reads that as a slash. | |
| `ignore_spare_args` | Writes only. `true` lets a step pass a whole object, of which the request sends the fields that it reads. | `false` |
| `query` | An object of parameters. A list repeats its name. A null is left out, but a write loses no filter. | |
| `headers` | A null is left out, as in `query`. `Host`, `Idempotency-Key`, `Forkline-*` and the framing headers cannot be set. | |
| `body` | A JSON body, or `null` for none. A string is sent raw if `headers` gives a `Content-Type` that is not JSON. | the arguments, for `POST`, `PUT` and `PATCH` |
| `form` | A URL-encoded body, written like `query`. | |
| `output` | The step's output: a bare expression, or an object or list with placeholders. | the body |
| `outcome` | A bare expression that judges the reply. | the status decides |
| `replies` | `text`, for a tool whose replies are never JSON; `content`, for an MCP result's blocks. | |
| `pages` | Reads only. Fetches all the pages of a list. | |
| `job` | Reads only. Follows a query that the tool runs in the background, as Splunk and Athena do. | |
| `oauth`, `aws` | Credentials that the worker adds. | |
| `tls` | `ca`, `cert` and `key`: names of secrets that hold PEM text. | the JVM's CAs, no client certificate |

The request's placeholders read `args`, `secrets.NAME` and, for a write,
`idempotency_key`. `output` and `outcome` read `status`, `body`, `args` and `headers['Name']`. A header's name may be in any case, and
`headers[?'Name']` allows for its absence.

A step may not pass an argument that its tool never uses, nor write a field inside one that the tool never reads. That is refused when either of the two is applied.
What `output`, `outcome` or `max_rate_per` reads is used, but not sent.

Nobody can tell a misspelt field of a whole object, such as `${{ item }}`, from a spare one. So, where the request reads `args.?selector` or `args.pod.?selector`:

| The step | What happens |
| --- | --- |
| Passes the whole object to a read | Spare fields are left out. |
| Passes it to a write | Refused, unless the tool has `ignore_spare_args`, or the object is `input` and every declared input is sent. A step that was stored before that rule fails unsent if the object has an unsent field and lacks one that is read. |
| Names a field that is not sent, and not `selector` | Refused, unless the tool asks for that field by name and is no DELETE. If the absence is meant, write `selector: null` or `selector: ${{ input.?selector }}`. |

Without `ignore_spare_args`, a DELETE also fails unsent if `args` has a name that its tool never uses, unless that is `null`.

An object is sent with its keys in the order in which they were written, whether as a step's arguments, or in a tool's `body`, an input or a reply. The names of a workflow's inputs, and those written in a tool's `query` or `form`,
are sorted. An object that is put in a text, or given to `json.encode`, has its keys sorted too.

Arguments are escaped for where they land. If that cannot make one safe, nothing is sent and the step fails:

| In | Escaping | Refused |
| --- | --- | --- |
| `path` | percent-encoded | an empty value, null, list or object; a slash, backslash or control character; an encoded slash, backslash or dot; a `.` or `..` segment |
| `query`, `form` | percent-encoded | half of a character |
| `headers` | none | anything but printable ASCII and tabs |
| `body` | JSON; none in a raw string | |

A placeholder in `path` that reads only secrets is put in as it is, slashes included. That suits a webhook whose address is its secret:
`path: /services/${{ secrets.SLACK_WEBHOOK }}`.

Forkline does not know your query language. An argument that a runbook puts inside a PromQL or SQL string is not escaped for it.
For PromQL and LogQL, use `strings.quote`.

## Absent parameters

Without its filter, "delete these" is "delete all". So a write leaves out a parameter of `query` or `form`, or a header, only where its tool says that it may.
A notice is exempt, unless it is a DELETE. A job's cancel is not, if it is a PUT, PATCH or DELETE.

| The tool has | With a null, or no value |
| --- | --- |
| `args.?selector`, or a `null` of its own, as in `args.all ? null : args.selector` | It is left out, if that is the null that came. |
| Anything else, such as `args.selector`, `args.?selector.orValue('a')`, `regex.extract(...)` or `query: ${{ args }}` | The write fails unsent. |

So does a write with an empty list, or whose whole `query` is an empty object from its arguments.
So does a DELETE with empty or blank text in its `query`, its `form` or an `If-` header, unless that is the tool's own, as in `force: ''` or `args.?reason.orValue('')` with no `reason`. Beside anything that could itself leave nothing, such as `filter`, write `null`.

## Redirects

A read follows up to five redirects in a row, if they keep the scheme, host and port of its `url`, and its `outcome` does not judge them. It keeps its
method and body, except that a 303 makes it a `GET`. A write follows none, and a job's cancel only those to the same job.

## Caches

Some caches, such as nginx's, keep the reply to a GET whatever the request asks, and show no sign of it. An early call's reply could then answer a later read, in any workflow.

| `uncached` | A GET or HEAD | A job, or a POST that gets a 303 |
| --- | --- | --- |
| Left out | Starts early once Forkline has evidence, usually from the third or fourth run | Waits for its turn |
| `true` | Starts early at once, with its request unchanged | Starts early |
| `false` | Waits for its turn, and is never probed | Waits for its turn |

Declare `uncached: true` if no cache stands before the tool, or if each obeys `no-store`. In nginx, that takes
`proxy_cache_bypass $http_forkline_step; proxy_no_cache $http_forkline_step;`.

Without it, each early GET has a *cache buster*: a parameter such as `_=3f9c02d17be4a655` that no other call has. It also has an `If-Match` header, which most APIs ignore and a caching nginx or Squid answers with 412. A call in its turn has neither.
To learn whether that is safe, Forkline *probes*: just after a call in its turn, it repeats that call with both, and once more if the reply differs. Probes are extra calls. None is made in `serial` mode, or while guessing is off.

The evidence is two probes whose outputs matched the plain call's, and differed from each other. Times, and whatever differs between two equal requests, are left out. Replies that hold a zero, `null`, `false` or something empty must differ in more than repeating their arguments. It belongs to one definition of the tool, so an edit starts afresh.
The evidence is renewed by one probe in half an hour. If the tool has had no call in its turn for an hour and 200 early calls, its reads wait until one has been probed.
While a tool's reads wait, `forkline apply`, `stats`, `explain` and `get --timeline` say why, and how much time is at stake. In the API that is `not_early`.

| Its reads wait while | Probes |
| --- | --- |
| Its replies are all alike, or all read as "no hits", with only empty lists or zeros | Go on when a reply is new |
| Most repeats take under 25 ms or a third of the time, or none takes nine tenths of the usual time, as with a cache | Slow to one a minute after eight |
| A probe got another output, and fewer than four have agreed since | The same |
| The tool refuses, redirects or quotes the buster, as with a signed URL | Slow to one in ten minutes |
| A call with a buster has got a 412, an `Age` above 0, or a header that reports a cache hit. This also ends evidence that was there, and that call is made again in its turn. | The same, until eight have passed |

Give `uncached: false` to a tool behind a cache that leaves unknown parameters out of its key, if that cache shows none of these signs. It can go unseen if it is added later, keeps only some paths, or saves under a tenth of a call's time.
Do the same if the tool heeds unknown parameters only for some arguments, or filters by them and says "no hits" only in words.

A server that answers a repeated POST from memory, or with an earlier job, is changed by an early call. Make its tool a `live-read`.

## Pages

With `pages`, one read fetches every page of a list. Each page's output must be a list, and the step's output is those lists joined.

```yaml
kind: tool
name: pod-names
effect: read
url: https://kubernetes.example:6443
method: GET
path: /api/v1/pods
query: {limit: 500, continue: "${{ args.?cursor }}"}
pages:
  max: 20
  next: {cursor: "${{ body.metadata.?continue }}"}
output: body.items.map(pod, pod.metadata.name)
```

`next` is written like `output`, and reads the same variables.

| `next` gives | The next request |
| --- | --- |
| An object | The tool's own, with those arguments added or changed. One that `next` names, and has no value for, goes back to the step's own. `output` and `next` then see the changed `args`, so they can count pages. |
| A string | The same request, to that URL. It must be within the origin of `url`. |
| `null`, `''`, no value, or an object with only such values | None: this was the last page. |
| There is no `next` | To the URL that the `Link` header marks `rel="next"`, if there is one without `results="false"`. |

If an API answers a page past the last with an error, name that status, or a list of them: `pages: {max: 20, next: ..., end: 404}`.
Do not, if a search that has expired answers with the same. It does not count after a redirect that drops the page's parameters or last segment.

A part of a list would pass for the whole, so each of these fails the read:

- More than `max` pages, which may be up to 1,000.
- A `Link` header that mentions `next` and cannot be read.
- A later page that is no 2xx and no `end`, even if `outcome` takes it for the answer.

All the pages share one `timeout`, and
count as one call against the tool's limits. A later page that gets a 429 is asked for again within that time. Any other retry starts from the first page, after what is left of that `Retry-After`.

## OAuth and AWS

With `oauth`, the worker fetches a token by the client credentials grant, and sends it as `Authorization: Bearer`.

```yaml
kind: tool
name: sign-ins
effect: read
url: https://graph.microsoft.com/v1.0/auditLogs/signIns
method: GET
oauth:
  token_url: https://login.microsoftonline.com/shop.example/oauth2/v2.0/token
  client_id: forkline
  client_secret: GRAPH_SECRET
  params: {scope: "https://graph.microsoft.com/.default"}
```

| In `oauth` | Meaning | Default |
| --- | --- | --- |
| `token_url`, `client_id` | Where to ask, and as whom. | required |
| `client_secret` | The name of a secret. | required |
| `client_auth` | `basic` sends the id and secret in a header, and `form` in the body. | `basic` |
| `params` | Further parameters, such as `scope` or `audience`. | |
| `tls` | As for a tool, but for `token_url`. | the JVM's CAs |

A token stays on its worker, and is masked like any secret. It is renewed after three quarters of its life, and before a write if it is over a minute old.
Meanwhile, and if renewing fails, the old one serves until it expires: a read uses it at once, and a write after a second at most. With no token nothing is sent: the call is retried, or fails if the token server refuses the client. The wait for a token has a `timeout` of its own, the tool's or the step's, and uses up `retry_for` if it fails.
A 401 from the tool drops the token. A read is then retried with a new one, once on each worker if that is refused too, but a write fails, unless its tool lists 401 under `not_applied` or its token was overdue for renewal.

With `aws`, the worker signs each request with Signature Version 4. The last three fields name secrets, and `session_token` is optional.
Credentials are never taken from the worker's own AWS settings or its instance's role. A 4xx with one of AWS's throttling codes, such as `ThrottlingException`, counts as a 429.

```yaml
kind: tool
name: managed-instances
effect: read
url: https://ssm.eu-west-1.amazonaws.com
headers: {Content-Type: application/x-amz-json-1.1, X-Amz-Target: AmazonSSM.DescribeInstanceInformation}
aws: {region: eu-west-1, service: ssm, access_key_id: AWS_ID, secret_access_key: AWS_KEY, session_token: AWS_SESSION}
pages: {max: 10, next: {NextToken: "${{ body.?NextToken }}"}}
output: body.InstanceInformationList
```

## Secrets

A definition holds only a secret's name, of letters, digits and `_`, and no coordinator gets the value. The worker looks
it up for the workflow's namespace at every call, so a rotated file takes effect at once. One that is overwritten with the same size and time takes up to a second.

| Source, in order | For `SLACK_TOKEN` in the namespace `on-call` |
| --- | --- |
| A file of up to 1 MiB, in UTF-8 or marked UTF-16, under the `secrets` directory of its config | `/etc/forkline-worker/secrets/on-call/SLACK_TOKEN` |
| The worker's environment | `FORKLINE_SECRET_ON_CALL__SLACK_TOKEN` |

After `forkline up --dir D`, that directory is `D/config/secrets`. No other file or variable can be reached. Variables serve only namespaces that are lower-case
letters and digits with single dashes between them; other namespaces use files. Space around a value
is dropped. Give every worker the same secrets: a call that meets a worker without one is retried
until `retry_for` ends, and its error names the secret.

A secret in `path`, `query`, `body` or `form` is part of a write's bytes. So after an unknown outcome, a worker resends it only if its own request is the same, and
the write is in doubt if the secret has changed. For that, its leader logs a digest of the request before the first attempt leaves, which costs one more commit. The digest's key comes from the cluster's token, or the pool's, so no backup can test guesses at the secret. A copy of a coordinator's data directory can, since its file `digest-keys` has the cluster's keys. A secret in a header needs no digest. A pool's write is compared in the same way if one expression of its request has both a loop and an object in braces, which older workers order differently.

If a tool echoes a secret that the call used, the worker puts `[secret]` in its place before the reply
leaves it, and no expression can then read that value. It finds the value as it is, with any of its characters escaped for JSON, a URL or HTML, and in Base64. A proxy's login is masked too, and in errors so is its password alone. A secret of under 6
characters is masked where it is a whole value, in the header, parameter or path that carried it, and in errors. An expression that reads a secret does not give the cause of its errors. This guards against accidents: whoever may define tools in a
namespace can send that namespace's secrets to any allowed host.

## TLS

An `https` URL is checked against the JVM's trusted authorities, and against its host name. For a
private authority or a client certificate, name secrets that hold the PEM text:

```yaml
kind: tool
name: pods
effect: read
url: https://127.0.0.1:6443
tls: {ca: KUBE_CA, cert: KUBE_CERT, key: KUBE_KEY}
```

`ca` replaces the JVM's authorities for that tool. The key must not be encrypted. After a rotation,
new calls use new connections. Verification cannot be turned off. Under TLS 1.3 a server refuses a
client certificate only after the request has left, so a write that meets this is unknown.

## Host names and proxies

A worker looks a name up again when its answer is two seconds old. Reads and writes then move to a new address together, and connections to the old one
are not used again. If a lookup hangs or fails, the last answer serves for up to 30 s, and calls to other names are not delayed. A name's addresses
are tried in turn, a quarter of a second apart, and the first that accepts is used. A name may hold `_`, but is then not announced in the TLS handshake (SNI).

Workers read `HTTPS_PROXY`, `HTTP_PROXY` and `NO_PROXY`, in lower or upper case. A proxy is `http://host:port`, with `user:password@` if it needs
them. `NO_PROXY` lists domains, addresses and CIDR blocks, each with an optional port, or is `*`. Calls to loopback, and links between nodes, never use a proxy.

A proxy may send a request again by itself, unless that is a POST or a PATCH with a body. So any other write goes through `HTTP_PROXY` in a `CONNECT` tunnel. **Let your proxy allow `CONNECT` to such tools' ports.**
Without a tunnel, the write is retried unsent, and its error says why. It goes the plain way only if its tool `deduplicates`, or the proxy is Apache or, but for a GET or HEAD, Squid or Traffic Server.
Those repeat no request that has a body, so an empty one is sent as one line break. An empty PUT is therefore not sent. Any refusal but a 407 leaves the write unknown.
An empty POST or PATCH goes as it is, except to Squid: there it gets the line break, or is not sent if it has a Content-Type.
A balancer in front of a tool counts as that tool, so do not let it repeat requests.

## Allowed hosts

A namespace's tools may call any host, until an admin of the cluster limits them:

```sh
forkline namespace hosts shop --allow 'slack.com:443,*.shop.example,10.20.0.0/16'
```

Each entry is a name, `*.domain`, an address or a CIDR block, with or without a port. `*` lifts the limit. A tool whose `url` or `token_url` matches none
gets 403 when it is applied. One that was defined earlier stays, but from then on its calls fail unsent, also in running workflows. A job or a paged read that is under way stops within about a second, with no cancel. Redirects and pages
never leave a tool's origin. A name is matched as it is written, wherever it leads, so allow no domain whose DNS the namespace's admins control.

## MCP servers

```yaml
kind: tool
name: find-owner
effect: read
url: https://catalog.example/mcp
mcp: {tool: lookup_owner}
headers: {Authorization: "Bearer ${{ secrets.CATALOG_TOKEN }}"}
```

With `mcp`, `url` is the server's address. The step's arguments become the MCP tool's, so `method`, `path`, `query`, `body`, `form`, `pages` and `job`
do not apply, and `headers` can read only secrets.

Workers speak Streamable HTTP, in the revisions from 2025-03-26 to 2026-07-28. Each call has a session of its own, which costs two round trips before it.
A server that refuses the handshake is spoken to in 2026-07-28, which has none: the worker lists its tools, to learn which arguments go in headers too, and then calls.
Such a server cancels a call whose connection closes, so a write that has timed out may stay half done. Servers
on standard input run as commands. Those that need sampling, elicitation or a person's OAuth login do not work, but `oauth` does. The worker answers pings, and resumes a stream whose events have ids. It ends the session
after the call, unless that is a write whose outcome is unknown: the tool may still be running.

An answer with the call's id counts under any HTTP status, even one in `not_applied`. Only a read's 401, 403 and 429 go by the status.

| The server's answer | Read | Write |
| --- | --- | --- |
| A result | output | output |
| A result with `isError` | fails | unknown, since the tool may have done part of its work |
| JSON-RPC error -32700, -32600, -32601, -32602, -32020 or -32021 | fails | unknown, since a tool can raise any code after it has acted |
| Any other JSON-RPC error, or a stream that ends without an answer | retried | unknown; never reissued by the worker |
| No answer, but a 404, by which MCP says that the session is lost | retried | retried |
| No answer, but a 400 that says so in words | retried | fails, unless `not_applied` lists it |
| Any other HTTP status for the call | as for a tool with no `outcome` | the same |
| The first request gets a 307 or 308 within the origin | followed | followed |
| The handshake gets another 3xx, or a 4xx but 408, 429 and 499 | fails | fails, unless `not_applied` lists it |
| The handshake fails in any other way | retried | retried |

Each event of a stream may be 4 MiB, however many log lines come before the result. A compressed stream counts whole.

The output is the result's `structuredContent`, which from 2026-07-28 on may be `null` beside the text `null`. Without that, a lone text block gives its text, parsed
if it is a JSON object or list. Anything else gives the `content` list. Some servers send a list as one block for each item, so that a list of one looks like a text:
with `replies: content`, the output is always the blocks. `output` and `outcome`
expressions see this value as `body`, and `status` is 200, or 500 for `isError`. They see only results, never an HTTP error.

A write whose handshake takes over a minute is never sent, and fails once `retry_for` ends.

`forkline mcp-tools URL` prints a definition for each of a server's tools. All are `effect: write`, whatever
the server hints. Change one to `read` only if it is harmless with any arguments, because reads are
called with guessed ones.

## Jobs

`timeout` is for the whole job, and is 30 s unless you set it. A job counts as one call against `max_rate`. It holds a place under `max_concurrency` until it has ended,
its cancel has been accepted, or its time is up.

| What happens | What Forkline does |
| --- | --- |
| A poll, a fetch or the GET after a submit's 303 to the job's address gets a 429, a 5xx or a broken connection | Sends it again, and honours `Retry-After`. The job is not submitted again. |
| A poll takes a third of `timeout`, or 30 s | The same. |
| A poll is refused, or its reply cannot be judged | Cancels the job, and fails the step. |
| `timeout` passes, the tool's or the step's | Cancels the job. The read is retried with a new one, after any `Retry-After`, until `retry_for` ends. |
| The job was started on a wrong guess | Cancels it when its step's turn comes. |
| An edit of its tool changes the request | Cancels it and submits the new one, within about a second, or when its step's turn comes. |
| Its workflow ends or is cancelled, or its step is confirmed by a hedge | Cancels it, within about a second. A shared job goes on while any workflow wants it. |
| A cancel fails | Tries again until 30 s after `timeout`. If it is refused, the job is polled until it ends. |
| A cancel is redirected | Follows only a 307 or 308 whose address keeps the job's id and every parameter. Any other redirect counts as a refusal. |
| The submit's reply is lost | If the submit uses `${{ idempotency_key }}`, sends it again with the same key, also after a 409. Otherwise the read is retried, and the first job, whose id is unknown, runs on uncounted. |
| Its host is barred, or its namespace deleted | Makes no further request, not even a cancel, and fails the step. |
| Its worker hears nothing from its leader for 10 s | Cancels it. If it is still wanted, it is submitted again. Its place is free once the leader hears that worker again. |
| The worker gets SIGTERM | Gives its jobs 15 s, and then cancels them. Other workers submit them again. |
| The worker dies | Submits the job again from another worker. The first keeps its place until `timeout`, and is not cancelled, since only that worker knew its id. |

For the last case, let the tool end jobs that nobody polls, as the Splunk and Elasticsearch examples do. Whatever a job answers after its cancel was sent is never used, since it may be a part of the result.

Give no `cancel` to a tool that answers equal queries with one job: Forkline cannot know who else waits for it.

`idempotency_key` is a new UUID for each attempt. Use it only where the tool answers a repeated key with the same job, as Athena does.

## What each example write promises

None of these APIs can safely be sent a write twice, so none declares `deduplicates`. After a time-out or a 5xx, or a 2xx without the service's own receipt, the write is
looked for where the API allows that. If it is not found, it is `in_doubt` until a person resolves it. Each is retried after a 429, or if no connection was made.

| Tool | Why it is not sent again | What its check finds |
| --- | --- | --- |
| `silence` | Each POST makes another silence. | The silence with its key. |
| `scale-deployment` | Its patch first tests that the count is still the one that the runbook read. But a resend's 422 would not say whose change came first. | Its key among the Deployment's field managers. |
| `pagerduty` | `dedup_key` merges only into an open alert. If someone has resolved it meanwhile, a resend pages again. To accept that risk, add `deduplicates: 1m`. | The incident that it opened, by the REST API. A trigger that merged, an acknowledge and a resolve leave no key. |
| `slack` | It takes no idempotency key. It also fails with a 200, so `outcome` reads the body. After `internal_error` or `fatal_error`, the message may have been posted. | The message with its key, if the channel is given by its id. |
| `slack-webhook` | It takes no idempotency key. | It has none: a webhook cannot read. |
| `delete-pod` | A resend's 404 would not say who deleted the pod. | It has none: a deletion keeps no key. |

A read fails if its answer is marked as partial, as by Prometheus's `warnings`. A 404 from Kubernetes counts as "gone" only if it names the object.

`slack` and `slack-webhook` post plain text, so a log line cannot mention `@channel`. That also rules out mentions and links of your own.
