package dev.forkline.bench.tools;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One simulation on a tool server, as the load generator controls it. */
public final class RemoteTools {
  private static final TypeReference<List<CallRecord>> RECORD = new TypeReference<>() {};
  private static final TypeReference<Map<String, List<CallRecord>>> RECORDS =
      new TypeReference<>() {};

  private final Http http;
  private final String base;

  public RemoteTools(Http http, String serverUrl, String name) {
    this.http = http;
    this.base = serverUrl.replaceAll("/+$", "") + "/simulations/" + name;
  }

  public void start(Setup setup) throws IOException {
    ask(HttpMethod.PUT, "", setup);
  }

  public String url(String tool) {
    return base + "/tools/" + tool;
  }

  public List<CallRecord> take(String workflow) throws IOException {
    return Documents.JSON.readValue(ask(HttpMethod.POST, "/records/" + workflow, null), RECORD);
  }

  /** Calls that came after their workflow's record was taken, or for no workflow of ours. */
  public Map<String, List<CallRecord>> leftovers(String prefix) throws IOException {
    return Documents.JSON.readValue(ask(HttpMethod.POST, "/leftovers/" + prefix, null), RECORDS);
  }

  public void stop() throws IOException {
    ask(HttpMethod.DELETE, "", null);
  }

  private byte[] ask(HttpMethod method, String path, @Nullable Object body) throws IOException {
    var answer = http.sendPatiently(method, base + path, body);
    if (!answer.ok()) {
      throw new IOException(method + " " + base + path + ": " + answer.describe());
    }
    return answer.body();
  }
}
