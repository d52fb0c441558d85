package dev.forkline.transport.certs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What some PEM files held when they were last fit for use. They are read again for as long as
 * anything refers to this. Their text is compared, since a file that is replaced through a link, as
 * a Kubernetes secret's is, keeps its name and may keep its time.
 */
public final class Reloading<T> implements Supplier<T> {
  static final long EVERY_MILLIS = 5_000;

  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(Reloading.class);
  private static final ScheduledExecutorService THREAD =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("certificates", true));

  interface Loader<T> {
    /**
     * @param inUse null at a start
     * @throws IOException that names the file at fault
     */
    T load(Map<Path, String> texts, @Nullable T inUse) throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
  private Map<Path, String> taken;
  private volatile T current;
  private @Nullable String trouble;

  Reloading(List<Path> files, Loader<T> loader) {
    this.files = files;
    this.loader = loader;
    try {
      taken = read(files);
      current = loader.load(taken, null);
    } catch (IOException e) {
      throw new UncheckedIOException("The TLS files cannot be used: " + e.getMessage(), e);
    }
    lookLater(new WeakReference<>(this));
  }

  /** Never blocks. */
  @Override
  public T get() {
    return current;
  }

  /** Gives the listener what there is now, and each later value. */
  public synchronized void follow(Consumer<T> listener) {
    listeners.add(listener);
    listener.accept(current);
  }

  /** Why the files that are there now are not in use; null if they are. */
  synchronized @Nullable String trouble() {
    return trouble;
  }

  /** Files that were refused are judged anew, since a certificate may have become valid. */
  synchronized void look() {
    try {
      Map<Path, String> texts = read(files);
      if (!texts.equals(taken)) {
        T next = loader.load(texts, current);
        current = next;
        taken = texts;
        listeners.forEach(listener -> listener.accept(next));
        LOG.info("New connections use the new TLS files {}", files);
      }
      trouble = null;
    } catch (IOException | RuntimeException e) {
      String why = e instanceof IOException ? e.getMessage() : files + " gave " + e;
      if (!String.valueOf(why).equals(trouble)) {
        trouble = why;
        LOG.warn("Keeping the TLS files that were loaded before, since {}", why);
      }
    }
  }

  private static void lookLater(WeakReference<? extends Reloading<?>> weakly) {
    Runnable look =
        () -> {
          Reloading<?> files = weakly.get();
          if (files != null) {
            files.look();
            lookLater(weakly);
          }
        };
    var _ = THREAD.schedule(look, EVERY_MILLIS, MILLISECONDS);
  }

  private static Map<Path, String> read(List<Path> files) throws IOException {
    var texts = new HashMap<Path, String>();
    for (Path file : files) {
      byte[] bytes;
      try (var in = Files.newInputStream(file)) {
        bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      } catch (IOException e) {
        throw new IOException(file + " cannot be read", e);
      }
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IOException("%s is larger than %d MiB".formatted(file, MAX_FILE_BYTES >> 20));
      }
      texts.put(file, new String(bytes, UTF_8));
    }
    return texts;
  }
}
