package dev.forkline.runbook;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Compiled definitions by their source, since every workflow and call names one of a few. */
final class SourceCache<T> {
  private static final long MAX_SOURCE_BYTES = 16L << 20;

  private final Map<Json, T> compiled = new ConcurrentHashMap<>();
  private final Function<Json, T> compiler;
  private long sourceBytes;

  SourceCache(Function<Json, T> compiler) {
    this.compiler = compiler;
  }

  T get(Json source) {
    T known = compiled.get(source);
    return known != null ? known : keep(source, compiler.apply(source));
  }

  /** When full it starts afresh: what is still in use comes back for one more compilation. */
  private synchronized T keep(Json source, T value) {
    sourceBytes += source.size();
    if (sourceBytes > MAX_SOURCE_BYTES) {
      compiled.clear();
      sourceBytes = source.size();
    }
    return Objects.requireNonNullElse(compiled.putIfAbsent(source, value), value);
  }
}
