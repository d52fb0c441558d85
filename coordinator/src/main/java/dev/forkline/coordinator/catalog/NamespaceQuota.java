package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's admin allows one namespace, in the whole cluster. Null is no limit, and the
 * default, since a quota refuses an alert even while the cluster is idle. Set one to cap a tenant
 * below its fair share. See journal/switches.md.
 *
 * @param maxLive workflows that have not ended
 * @param maxRate new workflows a second
 */
@Since(Formats.SECOND)
public record NamespaceQuota(@Nullable Integer maxLive, @Nullable Double maxRate) {
  public static final NamespaceQuota NONE = new NamespaceQuota(null, null);

  /** For the audit trail. */
  String describe() {
    return (maxLive == null ? "any number of" : maxLive.toString())
        + " live workflows, and "
        + (maxRate == null ? "any number of" : maxRate.toString())
        + " new ones a second";
  }
}
