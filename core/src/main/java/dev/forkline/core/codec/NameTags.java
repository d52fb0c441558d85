package dev.forkline.core.codec;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Tells an enum's constants, or a sealed interface's records, apart by a hash of their names. Java
 * leaves the order of permitted types to the compiler, so their places will not do.
 */
final class NameTags<T> {
  private final char[] tags;
  private final List<T> members;

  NameTags(List<T> all, Function<T, String> name) {
    members = all.stream().sorted(Comparator.comparing(it -> of(name.apply(it)))).toList();
    tags = new char[members.size()];
    for (int i = 0; i < tags.length; i++) {
      tags[i] = of(name.apply(members.get(i)));
      if (i > 0 && tags[i] == tags[i - 1]) {
        throw new IllegalStateException(
            members.subList(i - 1, i + 1) + " have one tag. Rename the newer.");
      }
    }
  }

  static char of(String name) {
    return (char) name.hashCode();
  }

  T read(ByteReader in) {
    int found = Arrays.binarySearch(tags, in.readTag());
    ByteReader.require(found >= 0, "it names a kind that does not belong there");
    return members.get(found);
  }
}
