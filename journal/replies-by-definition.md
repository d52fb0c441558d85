# A tool's definition says what a null, a status and a page mean

Forkline used to work out what an author or a reply had meant: whether a null was a missing filter, whether a 404 ended a list, whether a 400 meant that nothing had happened.
Each pair of meanings can come in the same bytes. So the definition must say, and otherwise the step fails aloud or is in doubt.

## A write's missing parameter ([Z2](bugs/Z2.md))

| Option | Verdict |
| --- | --- |
| Refuse every null in `query` and `form` | No. It breaks `args.?x`, which is how the docs make a parameter optional. |
| Render again with text in the place of each null that is read without `?`, and refuse if the parameter appears | Built first. A tester then lost the filter in five more ways: a null beside a default, `regex.extract` and `first()` that find nothing, a null out of `json.decode`, and `{}` as the whole query. It looked for the cause of a null, and there are many. |
| Only ask whether the expression has a `?` or a `null` where its result comes from | Not enough alone: `args.all ? null : args.selector` would pass with a null selector. |
| Both | Taken. The first asks for the author's word, and the second that this null is the one meant. |

Headers follow the same rule, since `If-Match` is a filter too. It needs no dialect: a refusal changes no bytes, and a write that may have left can only be in doubt.

## A null in a key ([Y1](bugs/Y1.md))

| Option | Verdict |
| --- | --- |
| Refuse a placeholder whose value is null | Misses `join`, `format` and `json.encode`, which are how keys of several parts are made. |
| Refuse a key that holds the word `null` | Refuses `/dev/null`, and misses `upperAscii()`. |
| Give each such workflow a key of its own | It would page, but the author would never learn that nothing is shared. |
| Refuse where a null is turned into text | Taken. An object with a null member is refused too, since it joins two incidents in the same way. |

A write that an older leader began under such a key is seen to its end, because the log outranks a new evaluation.

## The end of a list ([F412](bugs/F412.md))

`PageCounts` ran `next` on shifted replies to tell a count from a cursor, and then asked for the last page again. Four fixes had each left a case.
`end` replaces it, and its 153 lines, 30 in `Replies` and the second request are gone. The cost: a stored tool that counts to a 404 fails until it names that status,
and cannot name it before the upgrade has ended.

## The order of a shared tool's arguments ([H12](bugs/H12.md))

They are sent as written, and two orders are two calls. One runbook always writes one order, so a storm of one alert shares as before.
Workers used to do the sorting and are upgraded last, so no leader that joins two orders meets a worker that keeps them.

## A short secret ([Z7](bugs/Z7.md))

| Option | Verdict |
| --- | --- |
| Mask it anywhere | The secret `prod` would make every `production` unreadable. |
| Mask it as a word | `deployed to prod` would still fail its readers. |
| Mask it as a whole value, and mask the header, parameter or path that carried it | Taken. A tool that writes it into a sentence of its own still shows it. |
