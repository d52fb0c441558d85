package dev.forkline.coordinator.bucket;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;

/** How the files of one group are put together from chunks. It is stored as a chunk itself. */
@Since(Formats.SIXTH)
record Recipe(List<Series> series) {

  /** Files that, joined end to end, are these chunks joined end to end. */
  record Series(String name, List<SeriesFile> files, List<Chunk> chunks) {}

  /**
   * @param stamp stays the same only for the same unchanged file on the same coordinator
   */
  record SeriesFile(String name, long size, long stamp) {}

  Stream<Chunk> chunks() {
    return series.stream().flatMap(it -> it.chunks().stream());
  }

  Series named(String name) {
    return series.stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElse(new Series(name, List.of(), List.of()));
  }
}
