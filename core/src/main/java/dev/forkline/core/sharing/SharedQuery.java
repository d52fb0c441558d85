package dev.forkline.core.sharing;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import org.jspecify.annotations.Nullable;

/**
 * What two reads must have in common to use one call.
 *
 * @param tool the digest of the tool's definition, and how that is read
 * @param args the digest of the canonical arguments
 */
public record SharedQuery(String namespace, String tool, String args) {
  /** A tool's own expressions are evaluated in the dialect of the workflow that calls it. */
  public static SharedQuery of(String namespace, String tool, Dialect dialect, Json args) {
    String meaning = dialect == Dialect.ORIGINAL ? tool : tool + "/" + dialect;
    return new SharedQuery(namespace, meaning, args.digest());
  }

  /** The same query to the holder of a pool's token, or with null to the cluster's own workers. */
  public SharedQuery answeredBy(@Nullable String holder) {
    return holder == null ? this : new SharedQuery(namespace, tool + "/" + holder, args);
  }
}
