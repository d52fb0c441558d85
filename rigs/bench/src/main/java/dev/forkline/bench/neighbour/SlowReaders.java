package dev.forkline.bench.neighbour;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.neighbour.Fates.Fate;
import dev.forkline.bench.neighbour.HeavyLoad.Terms;
import dev.forkline.bench.tools.Micros;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Clients that open an ended workflow's events, and read a few kilobytes a second. After a while
 * every tenth reads on to the end and checks it, and the others hang up.
 */
final class SlowReaders implements Batch.Sequel {
  private static final int CHARS_A_SECOND = 8 << 10;
  private static final int SILENCE_MILLIS = 60_000;

  private final int readers;
  private final Function<String, Ending> serialRun;

  /** An event is held whole while it is checked. */
  private final Semaphore checking = new Semaphore(2);

  SlowReaders(int readers, Function<String, Ending> serialRun) {
    this.readers = readers;
    this.serialRun = serialRun;
  }

  @Override
  public void follow(Tenant tenant, List<String> ids, Terms terms) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var id : ids) {
        for (int i = 0; i < readers; i++) {
          int reader = i;
          threads.execute(() -> read(tenant, id, reader, terms));
        }
      }
    }
  }

  /** A client whose stream is refused or closed asks again, as the API says to. */
  private void read(Tenant tenant, String id, int reader, Terms terms) {
    long slowUntil = Micros.now() + Micros.of(Loads.HOLD_SECONDS);
    for (int node = reader; ; node++) {
      long sent = Micros.now();
      try {
        var stream = open(tenant, id, node);
        try {
          if (stream.getResponseCode() == 200) {
            follow(stream, tenant, id, reader, slowUntil);
            return;
          }
        } finally {
          stream.disconnect();
        }
        tenant.fates.timeRefusal(Micros.now() - sent);
        if (Micros.now() > terms.askAgainUntil()) {
          tenant.fates.add(Fate.REFUSED);
          return;
        }
      } catch (IOException e) {
        if (Micros.now() > terms.deadline()) {
          tenant.fates.add(Fate.UNFINISHED, "the events of " + id + ": " + e.getMessage());
          return;
        }
      }
      Micros.sleep(1);
    }
  }

  private static HttpURLConnection open(Tenant tenant, String id, int node) throws IOException {
    var apis = tenant.cluster.apis();
    var path = "/v1/namespaces/" + tenant.name + "/workflows/" + id + "/events";
    var stream =
        (HttpURLConnection)
            URI.create(apis.get(node % apis.size()) + path).toURL().openConnection();
    stream.setRequestProperty("Authorization", "Bearer " + tenant.cluster.token());
    stream.setReadTimeout(SILENCE_MILLIS);
    return stream;
  }

  private void follow(
      HttpURLConnection stream, Tenant tenant, String id, int reader, long slowUntil)
      throws IOException {
    var events = new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8));
    while (Micros.now() < slowUntil && events.skip(CHARS_A_SECOND) > 0) {
      Micros.sleep(1);
    }
    if (reader % 10 != 0) {
      return;
    }
    checking.acquireUninterruptibly();
    try {
      boolean isEnd = false;
      for (var line = events.readLine(); line != null; line = events.readLine()) {
        if (isEnd && line.startsWith("data:") && events.readLine() != null) {
          var state = line.substring("data:".length()).getBytes(UTF_8);
          tenant.fates.judge(id, Ending.read(state), serialRun.apply(id));
          return;
        }
        isEnd |= line.matches("event: ?end");
      }
      throw new IOException("the stream closed before its end");
    } finally {
      checking.release();
    }
  }
}
