package dev.forkline.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * A bit for each component that may be null, and then the components that are there, in order. So
 * one that is added last, and may be null, reads as null from older bytes.
 */
final class RecordLayout extends Layout {
  private static final ClassValue<RecordLayout> ALL =
      new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
          return new RecordLayout(type);
        }
      };

  private final Class<?> type;
  private final char tag;

  /** Made on first use, since a record may hold its own kind. A race only makes it twice. */
  private @Nullable Layout compiled;

  private RecordLayout(Class<?> type) {
    this.type = type;
    tag = NameTags.of(type.getSimpleName());
  }

  static RecordLayout of(Class<?> type) {
    return ALL.get(type);
  }

  static void writeTagged(Object value, ByteWriter out) {
    RecordLayout layout = of(value.getClass());
    out.writeTag(layout.tag);
    layout.write(value, out);
  }

  @Override
  public void write(Object value, ByteWriter out) {
    compiled().write(value, out);
  }

  @Override
  public Object read(ByteReader in) {
    return in.readNested(compiled());
  }

  private Layout compiled() {
    Layout known = compiled;
    if (known == null) {
      known = RecordCompiler.compile(type);
      compiled = known;
    }
    return known;
  }

  @Override
  public String toString() {
    return type.getSimpleName();
  }
}
