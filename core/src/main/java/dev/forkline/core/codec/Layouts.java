package dev.forkline.core.codec;

import dev.forkline.runbook.Json;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layout of each type that a component may have. */
final class Layouts {
  /** Past this a collection grows as it is filled, since its count may be a lie. */
  private static final int MAX_RESERVED_ITEMS = 256;

  private static final Map<Class<?>, Layout> PLAIN =
      Map.ofEntries(
          plain(String.class, ByteWriter::writeText, ByteReader::readText),
          plain(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean),
          plain(Integer.class, ByteWriter::writeInt, ByteReader::readInt),
          plain(Long.class, ByteWriter::writeLong, ByteReader::readLong),
          plain(Float.class, ByteWriter::writeFloat, ByteReader::readFloat),
          plain(Double.class, ByteWriter::writeDouble, ByteReader::readDouble),
          plain(Json.class, JsonForms::write, JsonForms::read),
          plain(
              byte[].class,
              (out, all) -> out.writeBytes(all, 0, all.length),
              in -> in.readSlice().copy()),
          plain(
              Slice.class,
              (out, part) -> out.writeBytes(part.array(), part.offset(), part.length()),
              ByteReader::readSlice));

  private static final ClassValue<Layout> OF_WHOLE =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return Stream.of(type.getInterfaces()).anyMatch(Class::isSealed)
              ? tagged(type)
              : of(type);
        }
      };

  private Layouts() {}

  /** For a value that is encoded alone. It may be read as itself, or as its sealed interface. */
  static Layout ofWhole(Class<?> type) {
    return OF_WHOLE.get(type);
  }

  static boolean mayBeNull(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class);
  }

  static Layout of(AnnotatedType type) {
    if (type instanceof AnnotatedParameterizedType container) {
      Type kind = ((ParameterizedType) type.getType()).getRawType();
      List<Item> items =
          Stream.of(container.getAnnotatedActualTypeArguments())
              .map(item -> new Item(of(item), mayBeNull(item)))
              .toList();
      if (kind.equals(List.class)) {
        return collection(items.getFirst(), ArrayList::new);
      } else if (kind.equals(Set.class)) {
        return collection(items.getFirst(), LinkedHashSet::new);
      } else if (kind.equals(Map.class)) {
        return map(items.getFirst(), items.getLast());
      }
    } else if (type.getType() instanceof Class<?> plain) {
      return of(plain);
    }
    throw noLayout(type.getType());
  }

  private static Layout of(Class<?> type) {
    Layout plain = PLAIN.get(type);
    if (plain != null) {
      return plain;
    }
    return type.isRecord() ? RecordLayout.of(type) : type.isEnum() ? constants(type) : tagged(type);
  }

  private static Layout constants(Class<?> type) {
    var tags = new NameTags<Object>(List.of(type.getEnumConstants()), it -> ((Enum<?>) it).name());
    return layout(Enum.class, (out, value) -> out.writeTag(NameTags.of(value.name())), tags::read);
  }

  private static Layout tagged(Class<?> type) {
    var tags = new NameTags<>(recordsOf(type).distinct().toList(), RecordLayout::toString);
    return layout(
        Object.class,
        (out, value) -> RecordLayout.writeTagged(value, out),
        in -> tags.read(in).read(in));
  }

  private static Stream<RecordLayout> recordsOf(Class<?> type) {
    if (type.isRecord()) {
      return Stream.of(RecordLayout.of(type));
    }
    if (!type.isInterface() || !type.isSealed()) {
      throw noLayout(type);
    }
    return Stream.of(type.getPermittedSubclasses()).flatMap(Layouts::recordsOf);
  }

  private record Item(Layout layout, boolean mayBeNull) {
    void write(@Nullable Object value, ByteWriter out) {
      if (mayBeNull) {
        out.writeBoolean(value != null);
      } else if (value == null) {
        throw new IllegalArgumentException("a collection holds a null that its type forbids");
      }
      layout.writeIfPresent(value, out);
    }

    @Nullable Object read(ByteReader in) {
      return !mayBeNull || in.readBoolean() ? layout.read(in) : null;
    }
  }

  private static Layout collection(Item item, IntFunction<Collection<@Nullable Object>> empty) {
    return layout(
        Collection.class,
        (out, all) -> {
          Object[] items = all.toArray();
          out.writeUnsigned(items.length);
          for (Object each : items) {
            item.write(each, out);
          }
        },
        in -> {
          int count = in.readItemCount();
          Collection<@Nullable Object> all = empty.apply(Math.min(count, MAX_RESERVED_ITEMS));
          for (int i = 0; i < count; i++) {
            all.add(item.read(in));
          }
          return all;
        });
  }

  private static Layout map(Item key, Item value) {
    return layout(
        Map.class,
        (out, map) -> {
          // One look, since a concurrent map can change between its count and its entries.
          List<Map.Entry<?, ?>> entries = new ArrayList<>(((Map<?, ?>) map).entrySet());
          out.writeUnsigned(entries.size());
          for (Map.Entry<?, ?> entry : entries) {
            key.write(entry.getKey(), out);
            value.write(entry.getValue(), out);
          }
        },
        in -> {
          var all = new LinkedHashMap<@Nullable Object, @Nullable Object>();
          for (int left = in.readItemCount(); left > 0; left--) {
            all.put(key.read(in), value.read(in));
          }
          return all;
        });
  }

  private static <T> Map.Entry<Class<?>, Layout> plain(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, Object> reader) {
    return Map.entry(type, layout(type, writer, reader));
  }

  private static <T> Layout layout(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, Object> reader) {
    return new Layout() {
      @Override
      public void write(Object value, ByteWriter out) {
        writer.accept(out, type.cast(value));
      }

      @Override
      public Object read(ByteReader in) {
        return reader.apply(in);
      }
    };
  }

  private static IllegalStateException noLayout(Type type) {
    return new IllegalStateException(type + " cannot be stored or sent: Layouts lists what can");
  }
}
