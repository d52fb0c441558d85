# The layers of a shard's leader

## The problem

A review found 57 of the 88 classes of `core.shard` in one cycle; by the time of the cut there were 102. Six new kinds of step were about to land in it.
Moving files could not help, since nearly every class reached every other through one of three.

| Knot | Why it tied all together | The cut |
| --- | --- | --- |
| `Context` | It built and held the allowances, rooms, sharers, mail and scheduler, and each of those used it. | It has only the time, the facts, the alarms and the effects. `Leader` builds the rest. `NodeShares` gives back what a leader holds of its node. |
| `LeaderParts` | One record handed every part to every other, so a read could reach a write and a client's request. | `ReadParts`, `WriteParts` and `RunParts`, each with its own layer's needs. A `ProgressListener` stands for `Watchers`. |
| `Run` | Turns called it, and it tested their classes in eight places. | Turns see a `TurnHost`. They state their `Nature`, and take requests themselves. Only `TurnChoice` names the kinds. |

The result is 13 packages on seven levels, listed in the package's `package-info.java`. `ShardLayersTest` keeps the order, and keeps the kinds of turn private to their package.

## Options

- **Keep `Context` as it was, behind interfaces.** The packages would have had no cycle, but every part could still have called every other. Not built.
- **`Leader` at the top package, and the ports below.** That reads better, but 46 imports in other modules would have changed, against 5 this way.

## How it was done

The cut was made by hand, in one package. A throwaway script then moved the files, and made public exactly those members that javac's resolved trees showed to be used from another package.
Each planted patch was merged three ways with the new source.

Cycles remain inside a package, such as `ReadCall` and `WorkflowReads`. The price is that members which were private to one package are now public to all modules.

## A state for each kind of turn

Four components of `Progress` belonged to one kind of step each, and every change of step had to remember to clear each of them. Their names are format 3, which a node must still write during an upgrade.
So they stay as they are stored, and `TurnState` is a sealed view: `withTurn` sets one kind's components and clears all the others. Storing the sealed value itself would have meant two stored forms of each old kind.

## No state in an error's words

| Was read from the text | Now | Older records |
| --- | --- | --- |
| A failed workflow may have writes that it does not show | `Phase.Ended.unrecorded`. Before, a tool's error that ended in the same words kept its workflow from being resumed. | `OlderTexts` |
| A write's last attempt was not sent | `Write.Stage.Due.unsent` | `OlderTexts` |
| A doubt that an upgrade caused | `mayRepeat` | None was released |
| Release 0.1 carried on from a stopped list | Only that release made such a step | `OlderTexts`, for workflows of the first dialect only |

One is left: `WriteMachine` knows a 422 by the start of its worker's reason. The worker writes those words itself, and a status in `Outcome.Rejected` would need the worker to know the cluster's format.
