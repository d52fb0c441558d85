# Making the docs a manual

## The problem

Each change had added its rules to a page, and the pages had been kept short by compressing sentences. At `7ab759a3` they had 59,700 words by `wc -w`, or 52,700 without the tables' rules. A newcomer met "A farewell serves one start", and had to read three pages to route an alert. Nobody had run the examples' first command since pools were added, and it was refused.

## What we chose

| Question | Chosen | Why |
| --- | --- | --- |
| How to divide the pages | Guides by task, reference by thing, and internals | The four longest pages each served several readers. |
| Constants of the controllers | [tuning.md](../tuning.md) | No user can act on them. Those that explain a refusal, a delay or a status stay in the manual. |
| Fields that the OpenAPI file or `--help` also has | They stay | Leaving them out would save only about 1,300 words, by our estimate, and a reader would need a cluster to look one up. |
| Keys from 0.1 | The changelog | They matter only for an upgrade. |
| Links to the journal and the source | Names in backticks | The release archive has neither. `ManualTest` holds every link to that. |

## The first rewrite missed the goal of 35,000 words

The manual then had 52,400 words by `wc -w`, or 46,100 without the rules. We expected much repetition, and found little. Most sentences stated a limit or a case that a bug had once shown, and writing those out plainly takes words. To reach the goal, we would have had to drop such limits, or go back to riddles.

A script compared every name in backticks, and every quantity, of the old pages with the new ones, and with the fields of the schema and the OpenAPI file. What it missed in the new pages was names of classes and tests, values of examples, and the constants in tuning.md. It cannot see a lost sentence whose names occur elsewhere. Reading the old page of promises again found three such limits, which were put back. A second script matched each old sentence to a new paragraph, and a few more details came back.

## The second rewrite

The first rewrite kept every sentence's fact on some page, so it could not get shorter. The second asked of each fact who needs it, and when. That overturns the third row of the table above.

| The fact | Where it went |
| --- | --- |
| What a user must know to do the task, or to avoid a wrong page | The page, with an example or a drawing in place of a list of cases |
| A field's rare cases | Its description in the schema, which an editor shows |
| A route's rare cases, and the admin's routes | The OpenAPI file, which the release archive now has too |
| Options, and the list of metrics | They were already in `--help` and in the metrics' help lines |
| How a mechanism works, and bounds inside a node | [tuning.md](../tuning.md) |
| The format of workloads, and the tests of tenants | `rigs/bench/README.md`, beside the rig |
| Figures of earlier builds | [earlier-figures.md](../earlier-figures.md) |

So much of the cut is a move, and the repository as a whole is not that much shorter. The promises, and the reference for runbooks, tools and expressions, were left nearly whole, since there the rare case is the point. The changelog keeps every upgrade step, and drops its lists of fixes, which `bugs/` has.

### What a newcomer met

A model that was new to the project ran the commands of the tutorial and of the guide to pools as written, on two cores, but for ports and addresses. It read the other pages while the tutorial ran, so it knew more than a newcomer by the time of the guide. No command failed, and the tutorial's commands took 3 minutes, 2 of them for the demo.

| What puzzled it | Mended |
| --- | --- |
| The README says that the demo runs "with and without guessing", and that the fair comparison is `parallel`. The demo compares with one step at a time. | Both pages now say so. |
| `every guess right  2 calls  who > wake` was not explained, and the timeline, which is the tutorial's point, was not shown. | Both are there. |
| After its guesses had worked, `explain` said that guessing was held back. | The tutorial says why. |
| The guide to pools did not say where the token and the program come from, or how to try it without a public address. | It does. |
| A new worker logged "No link to 127.0.0.1:36879", a port that nobody had named. | That was the end of its warm-up. A network that is being closed no longer dials again, as the next worker's log showed. No test reads that line. |

### What was untrue

The limits and defaults on the pages were compared with a list of the server's constants, and the commands with `--help`.

- No page said that a workflow can be resumed for only 23 hours.
- `forkline status` was said to call a cluster balanced. Only `GET /v1/cluster` does.
- `forkline stats` was said to print reasons such as `found_limit`. It prints sentences.
- `faults --upgrade-from` said that it takes release 0.1, whose nodes are now refused.
