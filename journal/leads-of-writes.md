# The testers' leads about writes, alerts and resolves

| Lead | Verdict |
| --- | --- |
| A late 429 after a stop frees a doubted key. | [Our own regression](bugs/KN35.md), mended. A stop still withdraws a write whose silent worker reports a refusal that came in time: that attempt never timed out, and the manual offers this way out. |
| A paused worker sends past the deadline. | [Mended](bugs/RC4.md) |
| A refused write is retried at its tool's old site. | [Mended](bugs/SI4.md) |
| A failover adds an `on_doubt`. | [Mended](bugs/second-notice-after-a-failover.md) |
| A long poll ends when a group's doubts change. | [Mended](bugs/long-poll-of-a-group.md) |
| `resolve` refuses real replies. | [Two causes mended](bugs/resolve-refuses-a-joined-text.md); the rest is meant. |
| A preparation calls a `share_for: fresh` tool. | [SE1](bugs/SE1.md) |
| Recordings invent replies, or fail for a resume. Resolved notices are dropped, or end a later firing. | [ON7](bugs/ON7.md) to [ON10](bugs/ON10.md) |
| An item's doubt has no `args`. | [LE6](bugs/LE6.md) |
| A member that got a 429 says "it was not sent". | By reading, it says "not sent again" if its leader has seen the retry. Either way it had no effect. |
| An `on_failure` never came after its worker was killed. | By reading, it was in doubt, and such a notice is listed in `undelivered_notices`. It was not run again. |
| A pair pages twice if Alertmanager restarts before a repeat has covered the second server's start. | True, and no rule can help. The webhook gets one start, seen at that time, and then a later one. So it does if the service recovers and breaks again while Alertmanager is down. |
| `cancel --all -A -n other` acts in every namespace. | As the manual says, so to refuse it would break scripts that always pass `-n`. |
| `apply DIR DIR/a.yaml` is refused; `HEAD /healthz` gets 405; advice omits `-n`. | No promise covers them, and nothing was changed. |

Three seeds of the simulator failed after these fixes.

| Seed | Cause |
| --- | --- |
| 2611 | The oracle did not know that a write may fail for its tool's move. It now allows that for a released write whose tool has had another pool. |
| 32186 | That error said "not sent", which marks a member that was stopped. It now says "not tried again". |
| 6845 | A resume inherited an applied item whose reply was unusable. The oracle looked for its attempts only in the resume, and took it for failed. It now looks in the parent. |
