package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.KeyId;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.expression.Dialect;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One write's shared key as each format spells it. The cluster's format says which one is claimed,
 * whatever the workflow's own dialect, so that workflows from either side of an upgrade meet.
 *
 * @param inferred further former spellings, which no format claims
 * @param proof the digest of its arguments, if a spelling needs that
 */
record KeySpellings(
    Spelling first,
    Spelling second,
    Spelling third,
    List<Spelling> inferred,
    @Nullable String proof) {
  /** With {@code needsProof}, other keys too may have had it. */
  record Spelling(String text, KeyId id, boolean needsProof) {}

  /** Null unless this call of the step whose turn it is has a shared key. */
  static @Nullable KeySpellings of(Prefix prefix, Invocation call) {
    if (call.sharedKey() == null) {
      return null;
    }
    List<Spelling> inferred =
        call.inferred().stream().map(it -> spelling(prefix, it.text(), it.needsProof())).toList();
    boolean needsProof = call.wasCoarser() || inferred.stream().anyMatch(Spelling::needsProof);
    return new KeySpellings(
        spelling(prefix, call, Dialect.FIRST),
        spelling(prefix, call, Dialect.ORIGINAL),
        spelling(prefix, call, Dialect.REVISED),
        inferred,
        needsProof ? Digests.ofValue(call.args()) : null);
  }

  private static Spelling spelling(Prefix prefix, Invocation call, Dialect dialect) {
    return spelling(prefix, requireNonNull(call.sharedKeyIn(dialect)), call.wasCoarser());
  }

  private static Spelling spelling(Prefix prefix, String text, boolean needsProof) {
    String namespace = prefix.submission().key().namespace();
    return new Spelling(
        text,
        new KeyId(namespace, requireNonNull(prefix.next().tool()), Digests.of(text)),
        needsProof);
  }

  Spelling under(int format) {
    return format >= Formats.THIRD ? third : format == Formats.SECOND ? second : first;
  }

  /** The former spellings that must be vacant, and then the one to claim. */
  List<KeyId> toAsk(int format) {
    KeyId own = under(format).id();
    Stream<Spelling> former = format >= Formats.THIRD ? former() : Stream.of();
    return Stream.concat(
            former.map(Spelling::id).distinct().filter(id -> !id.equals(own)), Stream.of(own))
        .toList();
  }

  private Stream<Spelling> former() {
    return Stream.concat(Stream.of(first, second), inferred.stream());
  }

  /** Whether a write under a former spelling was this one. */
  boolean isSameWrite(KeyId key, @Nullable String argsDigest) {
    return former().anyMatch(it -> it.id().equals(key) && !it.needsProof())
        || (proof != null && proof.equals(argsDigest));
  }

  /** Null if it is none of them. */
  @Nullable String textOf(@Nullable KeyId id) {
    return Stream.concat(former(), Stream.of(third))
        .filter(it -> it.id().equals(id))
        .map(Spelling::text)
        .findFirst()
        .orElse(null);
  }
}
