# The packages of `runbook`

**The problem.** The module's top package had 101 classes: the model, its readers, lint, and the check of a resolution's output. 51 of them formed one cycle, so no split could pass the test against cycles of packages.

**How the cuts were found.** A throwaway script took every reference from javac's resolved trees. For a proposed split, it listed the references that pointed upwards, and the members that would have to become public. Few held the cycle together:

| Reference | Cut |
| --- | --- |
| A tool reached runbooks through the checks of `settle` and of newer syntax. | `SettleMisfits` and `NewerSyntax` are lint. A tool uses only `NewerFields`. |
| `Scope` held its `Runbook`. | It holds the `Outline`, which is all that expressions read. |
| The outline's needed parts and uses knew steps and actions. | `SelectedPaths` and `Use` take ids and templates. |
| The reader of blocks made steps, and a border made a `Demand`. | `BlockReader` calls back, and a border says only whether it is crossed. |
| `Undo` named `OutputCheck`. | It takes a function. |
| `ParsedDefinition` was sealed. | Nothing switched over it, so it is open. |

**The price.** 142 of the module's 218 classes are public, where 119 were. The formulas of blocks, and the readers of tools and steps, stayed private. `ArchitectureTest` keeps other modules out of `scope`'s insides.

**Not chosen.** The review proposed `model`, `read`, `lint` and `eval`. A step, an undo and a notice each read and evaluate their own fields, so that split would have made three classes of each, with every field public.
`Json` and `Limits` stayed at the top, since hundreds of files import them.

**The check of a resolution.** It already ran on a small ration, and then off the leader's thread. But its reasoning about unknown values lay among the classes that evaluate every step.
Its ten classes are now `resolve`, whose only public class is `OutputCheck`, and which no step's evaluation may use. Nothing was added or narrowed. For that, `expression` had to show some of its insides.

**Repeats.** The largest were the 22 methods of `Progress`, `ToolCall` and `Submission` that copied a record to replace a component. A private `Copy` in each took out 250 lines. Its cost was not measured, so the three methods that move a workflow on still call the constructor.
Most others are options of commands, which only look alike. The largest files, `WriteDriver`, `ReadCall` and `Run`, have 850 to 1,000 lines each, and were left whole.
