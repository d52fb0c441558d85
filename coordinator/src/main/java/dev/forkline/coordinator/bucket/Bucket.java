package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects under one prefix. Every method blocks, and is thread-safe. */
public interface Bucket {
  /** Null if there is no such object. */
  byte @Nullable [] get(String key) throws IOException;

  void put(String key, byte[] bytes) throws IOException;

  /** Does nothing if there is such an object. */
  void putIfAbsent(String key, byte[] bytes) throws IOException;

  /** The keys that begin with {@code folder}, each without it. */
  Set<String> list(String folder) throws IOException;

  void delete(String key) throws IOException;
}
