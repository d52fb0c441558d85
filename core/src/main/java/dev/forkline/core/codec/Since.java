package dev.forkline.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, a component or an enum constant that a later format added to what is stored or
 * sent. An older node would drop it or stop at it, so it must stay unused, or null, until the
 * cluster's format has reached this one.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  /** One of {@link Formats}. */
  int value();
}
