package dev.forkline.core.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records by the names of their components, labelled with the oldest format that holds the value.
 * So an older node reads all that uses nothing new. A member of a sealed interface is tagged with
 * its simple name.
 */
final class Smile {
  /**
   * Users choose the keys of maps, and whatever was encoded may be committed, so it must decode.
   */
  private static final SmileFactory LENIENT =
      SmileFactory.builder()
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private static final ObjectMapper MAPPER =
      SmileMapper.builder(LENIENT)
          .annotationIntrospector(
              AnnotationIntrospector.pair(new SealedTypes(), new NoStrayNulls()))
          .addModule(new SimpleModule().setSerializerModifier(new Labelling()))
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          // JSON can spell half a surrogate pair, and a tool's text can end up in an error.
          .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
          .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Smile() {}

  static byte[] encode(Object value) {
    var bytes = new Labelling.Output();
    try {
      MAPPER.writeValue(bytes, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.labelled();
  }

  static <T> T decode(Slice bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes.array(), bytes.offset() + 1, bytes.length() - 1, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes sealed interfaces polymorphic without an annotation on each. */
  private static final class SealedTypes extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;
    private static final JsonTypeInfo.Value TAGGED =
        JsonTypeInfo.Value.construct(
            JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.WRAPPER_ARRAY, null, null, false, null);

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      return annotated.getAnnotated() instanceof Class<?> type && isTagged(type) ? TAGGED : null;
    }

    @Override
    public List<NamedType> findSubtypes(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return isTagged(type) && type.isSealed()
          ? Arrays.stream(type.getPermittedSubclasses()).map(NamedType::new).toList()
          : List.of();
    }

    private static boolean isTagged(Class<?> type) {
      return (type.isInterface() && type.isSealed())
          || (type.isRecord() && Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed));
    }
  }
}
