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
| `CONNECT` is answered with 204, or bare line feeds | [Mended](bugs/tunnel-204.md) |
| A large argument crosses a slow line again and again | [It now ends](bugs/too-slow-a-line.md). |
| An older worker's large reply puts writes in doubt on a slow line | This is [FW3](bugs/FW3.md), in the released worker. Its answers wait in its own socket, so it must be upgraded. |
| A drain behind a paused gateway | [Mended](bugs/drain-behind-a-gateway.md) |
| A link's first tries get 2 s | Behind a slow proxy, each new link began with dials that were too short. A dial now gets 1.5 times what the last good one took. `SlowLineTest.aWorkerWaitsAsLongForItsNextLinkAsItsLastOneTook` failed before. |
| One tenant can use up the 200,000 tokens | [Mended](bugs/tenant-takes-all-tokens.md) |
| Keepers killed their commands 26 s late | [Mended](bugs/late-keeper.md) |
| `PrivateTmp` | [Mended](bugs/private-tmp.md) |
| A sign-in page in `br` that is labelled JSON | [Mended](bugs/unreadable-page.md) |

These had become bugs already: cut text, empty gzip and a stray 206 ([WI6](bugs/WI6.md)), `input_required` ([WI13](bugs/WI13.md), [PC2](bugs/PC2.md)), a shared request for a token ([CL6](bugs/CL6.md)), those that were numbered WI4 to WI8, WI10 and WI14, and those behind SI1, SI2, SI4 and SI9.
The fix of [CL1](bugs/CL1.md) makes no difference between pools and the cluster's own workers.

## No bugs

| Lead | Why |
| --- | --- |
| Odd fields beside a token | Runs with `expires_in` of `""` and `"3599.5"`, an odd `issued_token_type` and odd `authorization_details` completed. `token_type: JWT` fails aloud, as RFC 6749, 7.1 asks of an unknown type. |
| An empty `structuredContent` hides the text | A run gave `{}`, as the manual says, and the text with `replies: content`. |
| A command's `1.10` becomes a number | The manual says so. A run with `replies: text` kept it. |
| A paged read goes on after `pool delete` | In a run it asked for 59 more pages, at a host that the machine's owner allows, and stopped at its time-out. Nothing was committed. |
| MCP keeps no balancer's cookie | No page promises cookies. In a run, two of three calls reached a server without their session and got 404. The write was made once, in 2.6 s. |
| A pool's worker did not link in 60 s | On one core beside six busy loops, ten cold workers took 25 to 35 s to start and link, and one took 2.8 s without the loops. None hung. That makes a starved start likely, but the first run's log was not kept. |

## Not settled

| Lead | What is known |
| --- | --- |
| A stall of 62 s on starved cores | No log was kept, and nothing says what stalled. |
| A cancel's body in YAML, a comment in JSON, `run a=1 a=2`, and the exit code of `run` | They concern the API and the command line, and were not tried here. |
