package dev.forkline.store.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * RocksDB takes changed options as text, and parses them in the process's locale. Under a decimal
 * comma, it would read 0.25 as 0. Java's own formats do not depend on that locale.
 */
final class DecimalPoint {
  private static final int LC_NUMERIC = System.getProperty("os.name").equals("Linux") ? 1 : 4;

  private DecimalPoint() {}

  static void useInNativeCode() {
    Linker linker = Linker.nativeLinker();
    try (var arena = Arena.ofConfined()) {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setlocale"),
              FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
          .invoke(LC_NUMERIC, arena.allocateFrom("C"));
    } catch (Throwable e) {
      throw new IllegalStateException("The C library did not take a locale", e);
    }
  }
}
