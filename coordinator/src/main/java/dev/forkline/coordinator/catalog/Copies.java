package dev.forkline.coordinator.catalog;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changed copies of collections that stay as they are. */
final class Copies {
  private Copies() {}

  /** One that the caller may change. Null stands for an empty map. */
  static <V> Map<String, V> of(@Nullable Map<String, V> map) {
    return map == null ? new LinkedHashMap<>() : new LinkedHashMap<>(map);
  }

  /** The map with the key set or, for a null value, removed. */
  static <V> Map<String, V> with(Map<String, V> map, String key, @Nullable V value) {
    var copy = new LinkedHashMap<>(map);
    copy.compute(key, (_, _) -> value);
    return Collections.unmodifiableMap(copy);
  }

  /** The list with one more item, less its oldest ones past {@code kept}. */
  static <T> List<T> appended(List<T> list, T item, int kept) {
    return Stream.concat(list.stream().skip(Math.max(0, list.size() + 1 - kept)), Stream.of(item))
        .toList();
  }

  /** The list without the items that {@code old} picks, and with {@code item} if there is one. */
  static <T> List<T> replaced(List<T> list, Predicate<T> old, @Nullable T item) {
    return Stream.concat(list.stream().filter(old.negate()), Stream.ofNullable(item)).toList();
  }
}
