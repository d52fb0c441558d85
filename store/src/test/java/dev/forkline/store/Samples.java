package dev.forkline.store;

import dev.forkline.runbook.Json;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Makes up records with no component null or empty. Every text in them is {@code name}. */
record Samples(String name) {
  static final int NUMBER = 1;

  <T> T of(Class<T> type) {
    return type.cast(make(type));
  }

  private Object make(Type type) {
    if (type instanceof ParameterizedType generic) {
      List<Object> parts = Stream.of(generic.getActualTypeArguments()).map(this::make).toList();
      if (generic.getRawType().equals(Map.class)) {
        return Map.of(parts.getFirst(), parts.getLast());
      }
      return generic.getRawType().equals(Set.class) ? Set.copyOf(parts) : parts;
    }
    Class<?> plain = (Class<?>) type;
    if (plain == Json.class) {
      return Json.parse('"' + name + '"');
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[0];
    } else if (plain.isSealed()) {
      return make(plain.getPermittedSubclasses()[0]);
    } else if (plain.isRecord()) {
      return construct(plain);
    }
    return switch (plain.getSimpleName()) {
      case "String" -> name;
      case "int", "Integer" -> Integer.valueOf(NUMBER);
      case "long", "Long" -> Long.valueOf(NUMBER);
      case "double", "Double" -> Double.valueOf(NUMBER);
      case "boolean", "Boolean" -> true;
      default -> throw new IllegalArgumentException("Teach Samples to make a " + type);
    };
  }

  private Object construct(Class<?> type) {
    List<RecordComponent> parts = List.of(type.getRecordComponents());
    try {
      return type.getDeclaredConstructor(
              parts.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(parts.stream().map(it -> make(it.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Teach Samples to make a " + type, e);
    }
  }
}
