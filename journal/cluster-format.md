# Changing the format of a running cluster

## The problem, and how we knew

A review found it by reading. The codec ignores unknown fields, and a follower decodes each fact and encodes it again for its store. So during
a rolling upgrade, an older follower would keep a newer leader's records without their new fields, and later lead with them. The first release
is out, so the cure had to work with nodes that know nothing of it.

## What tells an old node from a new one

| Option | Verdict |
| --- | --- |
| Raise the number in the links' greeting | The first release refuses any other number, so there would be no mixed cluster at all. |
| Put it in heartbeats | Reasoned only. Workers and coordinators have different ones, and a link would be open before its peer was known. |
| Append it to the greeting | Chosen. The first release ignores trailing bytes, and the handshake's proof covers them. |

## When the format rises

| Option | Verdict |
| --- | --- |
| An operator's command | Reasoned only. The fixes that need the new format would stay off until someone remembered it. |
| As soon as no link has an older peer | Wrong. When all coordinators restart at once, no worker is linked for a second, and every older worker would then be shut out. |
| When every member answers, a worker is up, and none has heard an older node for 10 s | Chosen, in d263d44. Workers are not members, so only time can tell. |

A worker that is cut off through those 10 s is refused when it returns, and its open writes stay in doubt. That costs a person's time, and no right answer.

## What keeps new things out until then

Our first idea was to label every entry with the cluster's format. That says nothing of whether an entry is safe, and each caller would have to pass the format in.
Instead each new record, component and constant is marked, and the codec labels a value with the newest mark that it really used. One byte then serves three ends.
A leader checks it before it logs. A follower learns from it that the format has risen. And an older node stops at it, where it used to drop a field.
`ShapesTest` compares all stored and sent names with those of the first release, so a forgotten mark fails the build.

Definitions were the surprise. They are stored as their source, so no record changes when a runbook uses a new field, yet an older leader could not load it.

| Option | Verdict |
| --- | --- |
| Refuse every change of a definition during an upgrade | Exact, but nobody could mend a runbook for as long as 600 workers take to restart. |
| Have each reader of a field say that it is new | A forgotten one fails in the unsafe direction. |
| List the first release's fields, and look for the few new forms inside them | Chosen: `NewerSyntax`. A new field counts as new by itself. `MixedReleasesTest` compares its verdicts with the real release's. |

## What failed

- Netty's `ChannelGroup.close(matcher)` also closes every channel that is added later, in a group that stays closed. A coordinator would have refused all
  links from the moment that its format rose. The first test of a rise found it.
- The first upgrade under load broke the rule that no write leaves after a hold, twice in 480 cases. Both came 44 s into the run, while every leader still ran
  the first release, which has that fault. The rule now leaves out the time in which such a leader may exist.
