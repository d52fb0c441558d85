package dev.forkline.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Rewrites a library's classes in Java 8's format, as a step of the build. A class archive leaves
 * out those of Java 5, such as picocli's. See journal/command-start.md.
 */
final class JarModernizer {
  private static final ClassTransform TO_JAVA_8 =
      (built, part) ->
          built.with(
              part instanceof ClassFileVersion
                  ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                  : part);

  private JarModernizer() {}

  /** Takes the jar to change. A copy of it must be on the class path. */
  public static void main(String[] args) throws IOException {
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    // Code that is only copied would get no stack maps.
    ClassTransform rewrite =
        TO_JAVA_8.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[0]));
        Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      for (Path entry : entries.filter(it -> it.toString().endsWith(".class")).toList()) {
        var model = format.parse(entry);
        if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
          Files.write(entry, format.transformClass(model, rewrite));
        }
      }
    }
  }
}
