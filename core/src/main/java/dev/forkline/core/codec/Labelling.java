package dev.forkline.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;

/** Finds, while a value is being written, the oldest format that can hold it. */
final class Labelling extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  /** Encoded bytes, of which the first names the format that the rest has needed. */
  static final class Output extends OutputStream {
    // It grows by adding blocks, so a large value is not copied again at each doubling.
    private final ByteArrayBuilder bytes = new ByteArrayBuilder();
    private int format = Formats.FIRST;

    Output() {
      bytes.write(0);
    }

    @Override
    public void write(int b) {
      bytes.write(b);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      bytes.write(source, offset, length);
    }

    byte[] labelled() {
      byte[] all = bytes.toByteArray();
      all[0] = (byte) format;
      return all;
    }
  }

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription bean, JsonSerializer<?> plain) {
    return watch(bean.getBeanClass(), plain);
  }

  @Override
  public JsonSerializer<?> modifyEnumSerializer(
      SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> plain) {
    return watch(bean.getBeanClass(), plain);
  }

  @Override
  public JsonSerializer<?> modifyKeySerializer(
      SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> plain) {
    return watch(bean.getBeanClass(), plain);
  }

  @SuppressWarnings("unchecked") // Jackson gives a serializer only values of its own type.
  private static JsonSerializer<?> watch(Class<?> type, JsonSerializer<?> plain) {
    List<Field> added =
        Arrays.stream(type.getDeclaredFields())
            .filter(f -> since(f) > Formats.FIRST || f.isAnnotationPresent(NamesFormat.class))
            .toList();
    added.forEach(field -> field.setAccessible(true));
    return added.isEmpty() && since(type) == Formats.FIRST
        ? plain
        : new Watcher(since(type), added, (JsonSerializer<Object>) plain);
  }

  private static int since(AnnotatedElement element) {
    if (element.equals(Json.StandIn.class)) {
      return Formats.SECOND; // Its module cannot see the mark.
    }
    Since since = element.getAnnotation(Since.class);
    return since == null ? Formats.FIRST : since.value();
  }

  private static final class Watcher extends JsonSerializer<Object>
      implements ResolvableSerializer {
    private final int typeFormat;
    private final List<Field> added;
    private final JsonSerializer<Object> plain;

    Watcher(int typeFormat, List<Field> added, JsonSerializer<Object> plain) {
      this.typeFormat = typeFormat;
      this.added = added;
      this.plain = plain;
    }

    @Override
    public void resolve(SerializerProvider provider) throws JsonMappingException {
      if (plain instanceof ResolvableSerializer resolvable) {
        resolvable.resolve(provider);
      }
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      label(value, out);
      plain.serialize(value, out, provider);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializerProvider provider, TypeSerializer tag)
        throws IOException {
      label(value, out);
      plain.serializeWithType(value, out, provider, tag);
    }

    private void label(Object value, JsonGenerator out) {
      var output = (Output) out.getOutputTarget();
      output.format = Math.max(output.format, typeFormat);
      for (Field field : added) {
        output.format = Math.max(output.format, neededBy(value, field));
      }
    }

    private static int neededBy(Object value, Field field) {
      try {
        Object held = field.get(value);
        if (held instanceof Integer named && field.isAnnotationPresent(NamesFormat.class)) {
          return named;
        }
        boolean used = field.isEnumConstant() ? value.equals(held) : held != null;
        return used ? since(field) : Formats.FIRST;
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
