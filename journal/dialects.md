# Two dialects of expressions

Several fixes change what an expression gives. A write step that has begun is evaluated again by each new leader, and each attempt is rendered again by a worker.
So no result may change within a workflow, or between the releases of a rolling upgrade.

A submission from format 3 on names the revised dialect. Its resumes inherit it, and its calls carry it to their tools' expressions. All others keep the original.

| Option | Verdict |
| --- | --- |
| Mend the functions for everybody | No. An older leader could take over a list that a newer one had begun, and work out another. |
| Refuse slips where a definition is loaded | No. Stored workflows could not load, and would stop their shards. |
| Let each function ask for the dialect as it runs | No. Two of the faults are inside the library, whose errors would have to be copied exactly. |
| Link and plan each expression once for each dialect | Taken. The original is planned only when a workflow needs it. |

A shared key is the exception, since it outlives workflows: every workflow spells it in the revised dialect, and [a person decides](older-keys.md) where an older spelling may hold.

A third dialect came with [WI14](bugs/WI14.md). A workflow whose key it could change [does not get it](bugs/VO1.md).

A slip that an earlier release accepted is a **flaw**. It refuses a new definition, and lets a stored one load. In the revised dialect the flawed expression, step or tool then fails before anything is sent.
