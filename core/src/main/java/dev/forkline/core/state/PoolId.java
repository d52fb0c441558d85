package dev.forkline.core.state;

import dev.forkline.runbook.tool.Tool;
import org.jspecify.annotations.Nullable;

/** One pool of workers. Each namespace names its own. */
public record PoolId(String namespace, String name) {
  /** No name holds it, so a pool's token and workers can be mistaken for no others. */
  private static final char SEPARATOR = '/';

  /** Null if the cluster's own workers call the tool. */
  public static @Nullable PoolId of(String namespace, Tool tool) {
    return tool.pool() == null ? null : new PoolId(namespace, tool.pool());
  }

  /** The pool of a {@link #tokenName} or a {@link #holderOf}, and null for any other name. */
  public static @Nullable PoolId ofToken(@Nullable String token) {
    int first = token == null ? -1 : token.indexOf(SEPARATOR);
    if (token == null || first < 0) {
      return null;
    }
    int second = token.indexOf(SEPARATOR, first + 1);
    return new PoolId(
        token.substring(0, first),
        token.substring(first + 1, second < 0 ? token.length() : second));
  }

  /** A pool exists for as long as the catalog has a token of this name. */
  public String tokenName() {
    return namespace + SEPARATOR + name;
  }

  /**
   * The {@link WorkerId#token} of those that hold the token with this hash. A pool that is deleted
   * and made again has other workers, which cannot speak for the earlier ones.
   */
  public String holderOf(String tokenHash) {
    return tokenName() + SEPARATOR + tokenHash.substring(0, 16);
  }

  @Override
  public String toString() {
    return tokenName();
  }
}
