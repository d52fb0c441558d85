package dev.forkline.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.forkline.coordinator.bucket.Repository.Listing;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The chunks that a bucket lists. Each group is listed once, and is for one thread at a time. */
final class Stock {
  final Repository repository;
  private final Map<Integer, Listing> listings = new ConcurrentHashMap<>();

  Stock(Repository repository) {
    this.repository = repository;
  }

  Listing of(int group) throws IOException {
    Listing listing = listings.get(group);
    if (listing == null) {
      listing = repository.chunks(group);
      listings.put(group, listing);
    }
    return listing;
  }

  boolean hasAllOf(BackupIndex index) throws IOException {
    Set<Integer> whole = ConcurrentHashMap.newKeySet();
    SideBySide.each(
        index.groups(),
        copy -> {
          Set<String> sound = of(copy.group()).sound();
          Recipe recipe = repository.recipe(copy.group(), copy.recipe());
          if (recipe != null && recipe.chunks().map(Chunk::name).allMatch(sound::contains)) {
            whole.add(copy.group());
          }
        });
    return whole.size() == index.groups().size();
  }

  /** A digest of the sound chunks that backups up to that number have brought. */
  long digestUpTo(long number) {
    long sum = 0;
    for (var group : listings.entrySet()) {
      for (String name : group.getValue().sound()) {
        if (Chunk.backupIn(name).orElseThrow() <= number) {
          sum += hash(group.getKey(), name);
        }
      }
    }
    return sum;
  }

  static long hash(int group, String name) {
    return Hashing.murmur3_128().hashString(group + "/" + name, UTF_8).asLong();
  }
}
