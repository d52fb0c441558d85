package dev.forkline.replication.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reaches Ratis's private members by name. */
final class Reflection {
  private Reflection() {}

  /** For a field that is read often. */
  static Supplier<@Nullable Object> reader(Object holder, String name) {
    try {
      Field field = field(holder, name);
      return () -> {
        try {
          return field.get(holder);
        } catch (IllegalAccessException e) {
          throw changed(name, e);
        }
      };
    } catch (NoSuchFieldException e) {
      throw changed(name, e);
    }
  }

  static Object get(Object holder, String name) {
    try {
      return field(holder, name).get(holder);
    } catch (ReflectiveOperationException e) {
      throw changed(name, e);
    }
  }

  static void set(Object holder, String name, Object value) {
    try {
      field(holder, name).set(holder, value);
    } catch (ReflectiveOperationException e) {
      throw changed(name, e);
    }
  }

  static Object call(Object holder, String name, Object... arguments) throws IOException {
    try {
      return method(holder, name, arguments.length).invoke(holder, arguments);
    } catch (InvocationTargetException e) {
      throw IOUtils.asIOException(e.getCause());
    } catch (IllegalAccessException e) {
      throw changed(name, e);
    }
  }

  static Method method(Object holder, String name, int parameters) {
    for (Method method : holder.getClass().getDeclaredMethods()) {
      if (method.getName().equals(name) && method.getParameterCount() == parameters) {
        method.setAccessible(true);
        return method;
      }
    }
    throw changed(name, new NoSuchMethodException(name));
  }

  private static LinkageError changed(String name, ReflectiveOperationException e) {
    return new LinkageError("Ratis has changed: find what became of " + name, e);
  }

  static Field field(Object holder, String name) throws NoSuchFieldException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
