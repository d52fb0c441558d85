package dev.forkline.core.shard;

import dev.forkline.core.codec.Since;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns what this release logs into what an older one would have logged. */
record OlderRecords(int format, Change change) {
  /** What that release put into a component, where this one puts {@code value}. */
  interface Change {
    @Nullable Object of(Record record, String component, @Nullable Object value);
  }

  OlderRecords(int format) {
    this(format, (_, _, value) -> value);
  }

  /** A deep copy, in which each component that is newer than the format is null. */
  @Nullable Object from(@Nullable Object value) {
    return switch (value) {
      case List<?> list -> list.stream().map(this::from).toList();
      case Record record -> copy(record);
      case null, default -> value;
    };
  }

  private Object copy(Record record) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    var types = Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    @Nullable Object[] values = new Object[components.length];
    try {
      for (int i = 0; i < values.length; i++) {
        Since since = components[i].getAnnotation(Since.class);
        if (since == null || since.value() <= format) {
          Object value = from(components[i].getAccessor().invoke(record));
          values[i] = change.of(record, components[i].getName(), value);
        }
      }
      return record.getClass().getDeclaredConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(record.getClass().getName(), e);
    }
  }
}
