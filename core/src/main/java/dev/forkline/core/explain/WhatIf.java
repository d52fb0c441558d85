package dev.forkline.core.explain;

import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;

/** A change to a runbook that a {@link Graph} can suppose. Nothing is compiled again for it. */
sealed interface WhatIf {
  /** These writes go side by side. */
  record Group(WriteGroup group) implements WhatIf {}

  /** This write tool says that it affects no read. */
  record Harmless(String tool) implements WhatIf {}

  /** No cache keeps any read to its turn. */
  record Uncached() implements WhatIf {}

  /** The step stands at an earlier place. */
  record Move(Step step, int place) implements WhatIf {}
}
