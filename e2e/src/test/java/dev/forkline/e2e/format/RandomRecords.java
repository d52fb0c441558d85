package dev.forkline.e2e.format;

import dev.forkline.core.codec.Slice;
import dev.forkline.runbook.Json;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up values of any record that is stored or sent, from a seed. */
final class RandomRecords {
  private static final int MAX_DEPTH = 6;
  private static final int MAX_TRIES = 1_000;

  private final Random random;

  RandomRecords(Random random) {
    this.random = random;
  }

  Object of(Class<?> type) {
    return of(type, 0);
  }

  private @Nullable Object part(AnnotatedType type, int depth) {
    if (type.isAnnotationPresent(Nullable.class) && (depth > MAX_DEPTH || random.nextBoolean())) {
      return null;
    }
    if (!(type instanceof AnnotatedParameterizedType container)) {
      return of((Class<?>) type.getType(), depth);
    }
    AnnotatedType[] held = container.getAnnotatedActualTypeArguments();
    var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
    for (int left = depth > MAX_DEPTH ? 0 : random.nextInt(3); left > 0; left--) {
      map.put(part(held[0], depth + 1), held.length > 1 ? part(held[1], depth + 1) : null);
    }
    Type kind = ((ParameterizedType) type.getType()).getRawType();
    return kind.equals(Map.class)
        ? map
        : kind.equals(Set.class)
            ? new LinkedHashSet<>(map.keySet())
            : new ArrayList<>(map.keySet());
  }

  private Object of(Class<?> type, int depth) {
    if (type.isRecord()) {
      return record(type, depth);
    } else if (type.isEnum()) {
      return pick(List.of(type.getEnumConstants()));
    } else if (type.isSealed()) {
      return of(pick(List.of(type.getPermittedSubclasses())), depth);
    }
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> (int) number();
      case "long", "Long" -> number();
      case "float", "Float" -> random.nextFloat();
      case "double", "Double" -> number() / 3.0;
      case "String" -> pick(List.of("", "a:1", "Zürich 😀", "x".repeat(300), "n" + number()));
      case "byte[]" -> bytes();
      case "Slice" -> Slice.of(bytes());
      case "Json" ->
          random.nextInt(5) == 0
              ? Json.of(new Json.StandIn(number(), 7))
              : Json.parse("[%s0]".formatted("1,".repeat(random.nextInt(100))));
      default -> throw new AssertionError(type + " is not among the types that the codec takes");
    };
  }

  /** Some constructors refuse some values. */
  private Object record(Class<?> type, int depth) {
    RecordComponent[] components = type.getRecordComponents();
    for (int tries = 1; ; tries++) {
      try {
        var constructor =
            type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(
            Stream.of(components).map(it -> part(it.getAnnotatedType(), depth + 1)).toArray());
      } catch (ReflectiveOperationException e) {
        if (tries == MAX_TRIES || !(e instanceof InvocationTargetException)) {
          throw new IllegalStateException("cannot make a " + type, e);
        }
      }
    }
  }

  private long number() {
    return pick(
        List.of(
            0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong() >> random.nextInt(64)));
  }

  private byte[] bytes() {
    var bytes = new byte[random.nextInt(256)];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
