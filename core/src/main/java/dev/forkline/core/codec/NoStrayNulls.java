package dev.forkline.core.codec;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record that lacks a component, unless that is {@link Nullable} or primitive. So a
 * damaged message ends its link, where it would otherwise reach a leader and halt the node.
 */
final class NoStrayNulls extends NopAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSetter.Value findSetterInfo(Annotated annotated) {
    if (annotated instanceof AnnotatedParameter parameter
        && parameter.getDeclaringClass().isRecord()) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      if (components.length == parameter.getOwner().getParameterCount()) {
        AnnotatedType type = components[parameter.getIndex()].getAnnotatedType();
        boolean fullOfValues =
            type instanceof AnnotatedParameterizedType container
                && Arrays.stream(container.getAnnotatedActualTypeArguments())
                    .allMatch(NoStrayNulls::needsValue);
        return JsonSetter.Value.construct(
            needsValue(type) ? Nulls.FAIL : Nulls.DEFAULT,
            fullOfValues ? Nulls.FAIL : Nulls.DEFAULT);
      }
    }
    return JsonSetter.Value.empty();
  }

  /** In a {@link JsonNode}, null is a value. */
  private static boolean needsValue(AnnotatedType type) {
    return !type.isAnnotationPresent(Nullable.class)
        && !(type.getType() instanceof Class<?> plain
            && (plain.isPrimitive() || JsonNode.class.isAssignableFrom(plain)));
  }
}
