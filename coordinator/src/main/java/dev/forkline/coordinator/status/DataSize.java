package dev.forkline.coordinator.status;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures a data directory, without letting a slow disk hold up a node's account of itself. */
public final class DataSize {
  private static final long WAIT_MILLIS = 100;

  private final Path root;
  private CompletableFuture<?> walk = CompletableFuture.completedFuture(null);
  private volatile @Nullable Long latest;

  public DataSize(Path root) {
    this.root = root;
  }

  /** An earlier figure if the disk is slow, and null until there is one. */
  public @Nullable Long bytes() {
    walking().copy().completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS).join();
    return latest;
  }

  private synchronized CompletableFuture<?> walking() {
    if (walk.isDone()) {
      walk =
          CompletableFuture.runAsync(() -> latest = of(root), Thread.ofPlatform().daemon()::start);
    }
    return walk;
  }

  static @Nullable Long of(Path root) {
    var sum = new Sum();
    try {
      Files.walkFileTree(root.toRealPath(), sum);
      return sum.bytes;
    } catch (IOException unreadable) {
      return null;
    }
  }

  private static final class Sum extends SimpleFileVisitor<Path> {
    private final Set<Object> seen = new HashSet<>();
    private long bytes;

    /** A snapshot holds hard links to its store's files. */
    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      if (seen.add(Objects.requireNonNullElse(attributes.fileKey(), file))) {
        bytes += attributes.size();
      }
      return FileVisitResult.CONTINUE;
    }

    /** Files come and go all the time. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      return FileVisitResult.CONTINUE;
    }
  }
}
