package dev.forkline.coordinator.catalog;

import org.jspecify.annotations.Nullable;

/** A hold or a guessing setting, and who set it. */
public interface Control {
  Level level();

  String by();

  long at();

  /** As in {@link Command#byTenant}. */
  @Nullable Boolean byTenant();
}
