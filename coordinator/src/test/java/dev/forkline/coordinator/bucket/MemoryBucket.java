package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A bucket on the heap. */
class MemoryBucket implements Bucket {
  final Map<String, byte[]> objects;

  MemoryBucket() {
    this(new ConcurrentSkipListMap<>());
  }

  MemoryBucket(Map<String, byte[]> objects) {
    this.objects = objects;
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    return objects.get(key);
  }

  @Override
  public void put(String key, byte[] bytes) {
    objects.put(key, bytes);
  }

  @Override
  public void putIfAbsent(String key, byte[] bytes) {
    objects.putIfAbsent(key, bytes);
  }

  @Override
  public Set<String> list(String folder) {
    return objects.keySet().stream()
        .filter(key -> key.startsWith(folder))
        .map(key -> key.substring(folder.length()))
        .collect(Collectors.toSet());
  }

  @Override
  public void delete(String key) {
    objects.remove(key);
  }
}
