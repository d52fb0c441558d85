package dev.forkline.core.shard;

import dev.forkline.core.shard.leader.Leader;
import dev.forkline.runbook.Json;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Weighs the JSON texts that a leader can reach through its own objects. */
final class HeldJson {
  private HeldJson() {}

  static long bytes(Leader leader) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var todo = new ArrayDeque<Object>(Set.of(leader));
    long bytes = 0;
    while (!todo.isEmpty()) {
      Object next = todo.remove();
      if (seen.add(next)) {
        bytes += next instanceof Json json && json.standIn() == null ? json.size() : 0;
        parts(next).filter(Objects::nonNull).forEach(todo::add);
      }
    }
    return bytes;
  }

  private static Stream<?> parts(Object whole) {
    return switch (whole) {
      // The story and its stand-ins for the node remember all that they were shown.
      case NodePorts _, Story _, Stage _, Permits _ -> Stream.of();
      case Collection<?> all -> all.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Object own when own.getClass().getName().startsWith("dev.forkline.") ->
          Arrays.stream(own.getClass().getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .map(field -> read(field, own));
      default -> Stream.of();
    };
  }

  private static @Nullable Object read(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.toString(), e);
    }
  }
}
