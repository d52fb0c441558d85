package dev.forkline.runbook.document;

import dev.forkline.runbook.Json;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiled definitions by their source, since most workflows and calls name one of a few. When the
 * newer half is full, the older goes. So what is in use stays, however many others come by. A
 * source can compile to forty times its size, so one that nobody holds also goes if the heap is
 * short.
 */
public final class SourceCache<T> {
  private static final long MAX_SOURCE_BYTES_IN_HALF = 8L << 20;

  private final int maxInHalf;
  private final Function<Json, T> compiler;
  private volatile Map<Json, SoftReference<T>> newer = new ConcurrentHashMap<>();
  private volatile Map<Json, SoftReference<T>> older = Map.of();
  private long sourceBytes;

  /** A short source can compile to thirty times its size, so their number has a bound too. */
  public SourceCache(int maxInHalf, Function<Json, T> compiler) {
    this.maxInHalf = maxInHalf;
    this.compiler = compiler;
  }

  public T get(Json source) {
    T known = in(newer, source);
    if (known != null) {
      return known;
    }
    T aging = in(older, source);
    return keep(source, aging != null ? aging : compiler.apply(source));
  }

  public boolean has(Json source) {
    return in(newer, source) != null || in(older, source) != null;
  }

  private synchronized T keep(Json source, T value) {
    T known = in(newer, source);
    if (known != null) {
      return known;
    }
    if (sourceBytes >= MAX_SOURCE_BYTES_IN_HALF || newer.size() >= maxInHalf) {
      older = newer;
      newer = new ConcurrentHashMap<>();
      sourceBytes = 0;
    }
    sourceBytes += source.size();
    newer.put(source, new SoftReference<>(value));
    return value;
  }

  private @Nullable T in(Map<Json, SoftReference<T>> half, Json source) {
    SoftReference<T> kept = half.get(source);
    return kept == null ? null : kept.get();
  }
}
