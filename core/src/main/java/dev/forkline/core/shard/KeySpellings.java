package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.KeyId;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One write's shared key as each format spells it. The cluster's format says which one is claimed,
 * whatever the workflow's own dialect, so that workflows from either side of an upgrade meet.
 *
 * @param proof if other keys too may have had the former spellings, the digest of its arguments
 */
record KeySpellings(Spelling first, Spelling second, Spelling third, @Nullable String proof) {
  record Spelling(String text, KeyId id) {}

  /** Null unless this call of the step whose turn it is has a shared key. */
  static @Nullable KeySpellings of(Prefix prefix, Invocation call) {
    return call.sharedKey() == null
        ? null
        : new KeySpellings(
            spelling(prefix, call, Dialect.FIRST),
            spelling(prefix, call, Dialect.ORIGINAL),
            spelling(prefix, call, Dialect.REVISED),
            call.wasCoarser() ? Digests.ofValue(call.args()) : null);
  }

  private static Spelling spelling(Prefix prefix, Invocation call, Dialect dialect) {
    String text = requireNonNull(call.sharedKeyIn(dialect));
    String namespace = prefix.submission().key().namespace();
    return new Spelling(
        text, new KeyId(namespace, requireNonNull(prefix.next().tool()), Digests.of(text)));
  }

  Spelling under(int format) {
    return format >= Formats.THIRD ? third : format == Formats.SECOND ? second : first;
  }

  /** The former spellings that must be vacant, and then the one to claim. */
  List<KeyId> toAsk(int format) {
    KeyId own = under(format).id();
    Stream<Spelling> former = format >= Formats.THIRD ? Stream.of(first, second) : Stream.of();
    return Stream.concat(
            former.map(Spelling::id).distinct().filter(id -> !id.equals(own)), Stream.of(own))
        .toList();
  }

  /**
   * Whether a write under a former spelling was this one. Its arguments are null while it is open.
   */
  boolean isSameWrite(@Nullable Json args) {
    return proof == null || (args != null && proof.equals(Digests.ofValue(args)));
  }

  /** Null if it is none of them. */
  @Nullable String textOf(@Nullable KeyId id) {
    return Stream.of(first, second, third)
        .filter(it -> it.id().equals(id))
        .map(Spelling::text)
        .findFirst()
        .orElse(null);
  }
}
