# The testers' leads on workers and pools

Each run was made once, on real processes.

## Bugs

| Lead | Outcome |
| --- | --- |
| A later page redirects to a 404 | [Mended](bugs/redirected-end.md) |
| A line of a stdio server's log passes for its answer | [Mended](bugs/log-line-for-an-answer.md) |
| A DELETE with an empty field or `If-Match` | [Mended](bugs/emptied-condition.md). `sel=,` is text that only the tool can judge. |
| A page in unmarked UTF-16 | [Mended](bugs/unreadable-page.md) |
| YAML that holds HTML | [Mended](bugs/yaml-for-a-page.md) |
| A page is signed before its pause | [Mended](bugs/page-signed-early.md) |
| A container's first process reaps nothing | A run left zombies. [Mended](bugs/unreaped-orphans.md). |
| A step's own `timeout` pays for its server's start | [Mended](bugs/SI8.md) |
| A paused keeper holds up every command | [No call waits for one](command-keeper.md) once it has started. |
| Links inside the cluster dial only a name's first address | [Mended](bugs/PC5.md), with no test of its own |
| MCP replies that inflate; large errors | [They hold](memory-of-workers.md). |
| `CONNECT` is answered with 204, or bare line feeds | **Open**, as tunnel-204. A PUT failed unsent under each. Netty's handler takes only a 200. |

These had become bugs already: cut text, empty gzip and a stray 206 ([WI6](bugs/WI6.md)), `input_required` ([WI13](bugs/WI13.md), [PC2](bugs/PC2.md)), a shared request for a token ([CL6](bugs/CL6.md)), those that were numbered WI4 to WI8, WI10 and WI14, and those behind SI1, SI2, SI4 and SI9.
The fix of [CL1](bugs/CL1.md) makes no difference between pools and the cluster's own workers.

## No bugs

| Lead | Why |
| --- | --- |
| Odd fields beside a token | Runs with `expires_in` of `""` and `"3599.5"`, an odd `issued_token_type` and odd `authorization_details` completed. `token_type: JWT` fails aloud, as RFC 6749, 7.1 asks of an unknown type. |
| An empty `structuredContent` hides the text | A run gave `{}`, as the manual says, and the text with `replies: content`. |
| A command's `1.10` becomes a number | The manual says so. A run with `replies: text` kept it. |

## Not settled

| Lead | What is known |
| --- | --- |
| A write's large argument crosses a slow line several times | 600 kB took 29 s in a run. Each attempt gets twice as long, up to 64 s. By reading, one that needs longer never leaves, and is never failed. |
| An older worker's large reply puts writes in doubt on a slow line | A run put five writes in doubt. [FW3](bugs/FW3.md) is mended in the worker, so that must be upgraded. |
| Beside 100 reads on a slow line, a write takes 9 s | Only time is lost. |
| A paged read goes on after `pool delete` | By reading, it ends with its time-out, and is not believed. |
| A drain behind a paused gateway | By reading, it can leave a doubt, and no wrong answer. |
| A link's first tries get 2 s | By reading, they grow to 10 s, but a proxy that needs over 4 s would miss the 15 s. |
| One tenant can use up the 200,000 tokens | Not tried. |
| MCP keeps no balancer's cookie | No page promises cookies. |
| A stall of 62 s on starved cores | No log was kept. |
| A cancel's body in YAML, a comment in JSON, `run a=1 a=2`, and the exit code of `run` | They concern the API and the command line, and were not tried here. |
