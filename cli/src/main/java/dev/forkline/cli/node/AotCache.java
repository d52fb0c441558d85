package dev.forkline.cli.node;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.forkline.transport.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time caches for nodes: their classes, linked, and what a run under load has
 * taught the compilers. They lie beside the jars. See journal/ahead-of-time-cache.md.
 */
public final class AotCache {
  /** Stubs are the only machine code that a cache can hold, and they suit only one processor. */
  private static final List<String> PORTABLE =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching", "-XX:-AOTStubCaching");

  private final Path libraries;

  public AotCache(Path libraries) {
    this.libraries = libraries;
  }

  /** Those that use the role's cache, if these very jars and this JDK have one. */
  List<String> flags(NodeRole role) {
    if (!Files.isDirectory(directory()) || !Files.isReadable(file(role))) {
      return List.of();
    }
    // A JVM goes without a cache that its flags rule out, as a heap of over 32 GiB does.
    return Stream.concat(
            PORTABLE.stream(), Stream.of("-XX:AOTCache=" + file(role), "-Xlog:aot=off,cds=off"))
        .toList();
  }

  /** Those that make a node write a cache as it exits. */
  public static List<String> flagsToWrite(Path output) {
    return Stream.concat(PORTABLE.stream(), Stream.of("-XX:AOTCacheOutput=" + output)).toList();
  }

  public Path directory() {
    return libraries.resolve("aot");
  }

  /** JDK 25 does not notice a changed jar, and would run the old classes. So the name does. */
  public Path file(NodeRole role) {
    return directory().resolve(role.name().toLowerCase(Locale.ROOT) + "-" + edition() + ".aot");
  }

  private String edition() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (String property : List.of("java.vm.vendor", "java.vm.version", "os.name", "os.arch")) {
      hasher.putUnencodedChars(System.getProperty(property));
    }
    try (Stream<Path> files = Files.list(libraries)) {
      for (Path jar : files.filter(it -> it.toString().endsWith(".jar")).sorted().toList()) {
        String name = jar.getFileName().toString();
        hasher.putUnencodedChars(name).putLong(Files.size(jar));
        // A library's name has its version, but two builds of Forkline can share one.
        if (name.startsWith("forkline")) {
          hasher.putBytes(Files.readAllBytes(jar));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hasher.hash().toString();
  }
}
