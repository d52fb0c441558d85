package dev.forkline.bench.tools;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** One simulation on a tool server, as the load generator controls it. */
public final class RemoteTools {
  private static final long ONCE = 0;
  private static final double PAUSE_SECONDS = 0.5;
  private static final double GATHER_SECONDS = 0.1;
  private static final TypeReference<Map<String, List<CallRecord>>> RECORDS =
      new TypeReference<>() {};

  private static final TypeReference<Map<String, WorkflowRecord>> WITH_RECEIPTS =
      new TypeReference<>() {};

  private static final class Batch {
    final List<String> workflows = new ArrayList<>();
    final Set<String> kept = new HashSet<>();
    final CompletableFuture<Map<String, WorkflowRecord>> records = new CompletableFuture<>();
  }

  private final Http http;
  private final URI server;
  private final String base;
  private final String calledBase;
  private Batch gathering = new Batch();

  public RemoteTools(Http http, String serverUrl, String name) {
    this(http, serverUrl, serverUrl, name);
  }

  /** Workers call the tools at {@code calledUrl}, which is the server's own or a relay's. */
  public RemoteTools(Http http, String serverUrl, String calledUrl, String name) {
    this.http = http;
    base = baseOf(serverUrl, name);
    calledBase = baseOf(calledUrl, name);
    server = URI.create(base);
  }

  private static String baseOf(String url, String name) {
    return url.replaceAll("/+$", "") + "/simulations/" + name;
  }

  public void start(Setup setup) throws IOException {
    ask(HttpMethod.PUT, "", setup, ONCE);
  }

  public TlsPort openTls() throws IOException {
    var answer =
        send(HttpMethod.GET, server.resolve("/tls/" + server.getHost()).toString(), null, ONCE);
    if (!answer.ok()) {
      throw new IOException("the tool server opened no port for TLS: " + answer.describe());
    }
    return Documents.JSON.readValue(answer.body(), TlsPort.class);
  }

  public String url(String tool, TlsPort tls) {
    return "https://" + server.getHost() + ":" + tls.port() + server.getPath() + "/tools/" + tool;
  }

  public String urlOfCheck() {
    return calledBase + "/finds";
  }

  public String url(String tool) {
    return calledBase + "/tools/" + tool;
  }

  /**
   * The workflow's calls. The server keeps them until they have arrived here. Those who ask within
   * a moment share their requests, and the deadline of the first.
   */
  public List<CallRecord> take(String workflow, long deadline) throws IOException {
    return callsOf(workflow, true, deadline);
  }

  /** The same, but the server keeps them, and they will be among the {@link #leftovers}. */
  public List<CallRecord> peek(String workflow, long deadline) throws IOException {
    return callsOf(workflow, false, deadline);
  }

  private List<CallRecord> callsOf(String workflow, boolean forget, long deadline)
      throws IOException {
    Batch batch;
    boolean first;
    synchronized (this) {
      batch = gathering;
      first = batch.workflows.isEmpty();
      batch.workflows.add(workflow);
      if (!forget) {
        batch.kept.add(workflow);
      }
    }
    if (first) {
      Micros.sleep(GATHER_SECONDS);
      synchronized (this) {
        gathering = new Batch();
      }
      fetch(batch, deadline);
    }
    try {
      return requireNonNull(batch.records.join().get(workflow)).calls();
    } catch (CompletionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void fetch(Batch batch, long deadline) {
    try {
      var answer = ask(HttpMethod.POST, "/records", batch.workflows, deadline);
      var records = Documents.JSON.readValue(answer, WITH_RECEIPTS);
      var receipts = new HashMap<String, WorkflowRecord.Receipt>();
      records.forEach((workflow, record) -> receipts.put(workflow, record.receipt()));
      receipts.keySet().removeAll(batch.kept);
      ask(HttpMethod.POST, "/receipts", receipts, deadline);
      batch.records.complete(records);
    } catch (IOException | RuntimeException e) {
      batch.records.completeExceptionally(e);
    }
  }

  /** Calls that came after their workflow's record was taken, or for no workflow of ours. */
  public Map<String, List<CallRecord>> leftovers(String prefix, long deadline) throws IOException {
    var answer = ask(HttpMethod.GET, "/leftovers/" + prefix, null, deadline);
    return Documents.JSON.readValue(answer, RECORDS);
  }

  public void stop() throws IOException {
    ask(HttpMethod.DELETE, "", null, ONCE);
  }

  private byte[] ask(HttpMethod method, String path, @Nullable Object body, long deadline)
      throws IOException {
    var answer = send(method, base + path, body, deadline);
    if (!answer.ok()) {
      throw new IOException(method + " " + base + path + ": " + answer.describe());
    }
    return answer.body();
  }

  /** A server that is starved, or out of files, fails requests and then recovers. */
  private Http.Answer send(HttpMethod method, String url, @Nullable Object body, long deadline)
      throws IOException {
    while (true) {
      try {
        return http.sendPatiently(method, url, body);
      } catch (IOException e) {
        if (Micros.now() > deadline) {
          throw e;
        }
        Micros.sleep(PAUSE_SECONDS);
      }
    }
  }
}
