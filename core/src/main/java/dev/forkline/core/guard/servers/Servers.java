package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A node's gates to servers. Past a bound, it forgets those that it has not called for longest. */
public final class Servers {
  static final int MAX_SERVERS = 10_000;
  static final int MAX_PATHS = 1_000;

  /** The servers whose reports may have become due sooner. */
  final Queue<String> news = new ConcurrentLinkedQueue<>();

  private final SequencedMap<String, ServerGate> gates = new LinkedHashMap<>(16, 0.75f, true);
  private final AtomicLong version = new AtomicLong();
  private final Runnable onNews;

  /** {@code onNews} runs on any thread, under a lock, and must only leave a note. */
  public Servers(Runnable onNews) {
    this.onNews = onNews;
  }

  public synchronized ServerGate gate(String server) {
    if (gates.size() > MAX_SERVERS && gates.firstEntry().getValue().isIdle()) {
      gates.pollFirstEntry();
    }
    return gates.computeIfAbsent(
        server,
        _ ->
            new ServerGate(
                server,
                () -> {
                  version.incrementAndGet();
                  news.add(server);
                  onNews.run();
                }));
  }

  synchronized @Nullable ServerGate find(String server) {
    return gates.get(server);
  }

  /** Changes whenever {@link #memory} may have. */
  public long version() {
    return version.get();
  }

  /** What this node knows of every server, to be given to {@link #recall} after a restart. */
  public List<View> memory() {
    List<ServerGate> all;
    synchronized (this) {
      all = List.copyOf(gates.values());
    }
    return all.stream().map(ServerGate::memory).filter(Objects::nonNull).toList();
  }

  public void recall(List<View> memory) {
    memory.forEach(view -> gate(view.server()).recall(view));
  }
}
