package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.json.TreeSize;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One admitted request, as its handler sees it. Any thread may use it. */
public final class ApiRequest {
  private static final Map<String, Pattern> PARAMETERS =
      Map.of("namespace", Names.NAME, "name", Names.NAME, "id", Names.WORKFLOW_ID);

  private static final int DOWNLOAD_PART_BYTES = 256 << 10;

  /** At worst, which is for small objects inside each other. */
  private static final int HEAP_FOR_EACH_OF_TREE_SIZE = 25;

  /** A usual submission is smaller, and every request is counted for that much. */
  private static final int MAX_UNCOUNTED_TREE_SIZE = 160;

  /** As it came, as it was passed on, and as the leader's first answer has it. */
  private static final int COPIES_OF_A_BODY = 3;

  private static final Pattern PREFERRED_WAIT =
      Pattern.compile("(?i)(?:^|,) *wait *= *\"?(\\d{1,9})\"? *(?:[,;]|$)");

  private final Coordinator coordinator;
  private final RoutingContext routing;
  private final Runnable admission;
  private final @Nullable Caller caller;
  private final OpenRequests.@Nullable Seat seat;
  private final byte[] body;
  private final @Nullable Upload upload;
  private final Responder responder;

  ApiRequest(
      Coordinator coordinator,
      RoutingContext routing,
      Runnable admission,
      @Nullable Caller caller,
      OpenRequests.@Nullable Seat seat,
      byte[] body,
      @Nullable Upload upload,
      Responder responder) {
    this.coordinator = coordinator;
    this.routing = routing;
    this.admission = admission;
    this.caller = caller;
    this.seat = seat;
    this.body = body;
    this.upload = upload;
    this.responder = responder;
  }

  public Coordinator coordinator() {
    return coordinator;
  }

  public Caller caller() {
    return requireNonNull(caller, "this route takes no token");
  }

  /** Checks the token again, since a long wait can outlast it. */
  public void readmit() {
    admission.run();
  }

  /** A parameter of the path. */
  public String path(String name) {
    String value = requireNonNull(routing.pathParam(name));
    Pattern form = PARAMETERS.get(name);
    if (form != null && !form.matcher(value).matches()) {
      throw ProblemException.invalid("The " + name + " in the path must match " + form + ".");
    }
    return value;
  }

  public String namespace() {
    return path("namespace");
  }

  /** The path's namespace, or null on a route of the whole cluster. */
  public @Nullable String scope() {
    return routing.pathParam("namespace");
  }

  public @Nullable String header(String name) {
    return routing.request().getHeader(name);
  }

  /**
   * From RFC 7240's {@code Prefer: wait=SECONDS}, within the API's limit; or else 0. Waiting saves
   * a second request. It is off, since the caller then learns late that its submission is safe. Ask
   * for it if you would wait for the end anyway. See journal/small-costs.md.
   */
  public long preferredWaitMillis() {
    for (String preferences : routing.request().headers().getAll("Prefer")) {
      var wait = PREFERRED_WAIT.matcher(preferences);
      if (wait.find()) {
        return Math.min(1000 * Long.parseLong(wait.group(1)), ApiLimits.MAX_WAIT_MILLIS);
      }
    }
    return 0;
  }

  /** Whether its sender says that an earlier try of it got no clear answer. */
  public boolean followsAnUnansweredTry() {
    return RequestMark.saysAgain(routing.request());
  }

  public RequestFields query() {
    try {
      return RequestFields.ofQuery(routing.queryParams());
    } catch (HttpException e) {
      throw ProblemException.invalid("The query is malformed. Write a % as %25.");
    }
  }

  void refuseRepeatedParameters() {
    for (String name : routing.queryParams().names()) {
      if (!name.equals("label") && routing.queryParam(name).stream().distinct().count() > 1) {
        throw query().wrong(name, "is given twice");
      }
    }
  }

  /** Each value of a parameter that may be repeated, in a {@link #query} that is well formed. */
  public List<String> queryValues(String name) {
    return routing.queryParam(name);
  }

  public RequestFields body() {
    return read(BodyTree.Value.NONE);
  }

  /** A body with one field that may hold a large value, for {@link RequestFields#json}. */
  public RequestFields body(String largeField, int maxBytes) {
    return read(new BodyTree.Value(largeField, maxBytes, false));
  }

  /** The same, where that field holds values by their names, which are sorted. */
  public RequestFields bodyWithNamed(String largeField, int maxBytes) {
    return read(new BodyTree.Value(largeField, maxBytes, true));
  }

  /** What {@code reader} makes of a body that is any one value, within the same turn to parse. */
  public <T> T bodyAsValue(int maxBytes, Function<Json, T> reader) {
    T read =
        ParsingTurns.take(
            body, () -> reader.apply(BodyTree.valueOf(body, maxBytes, this::holdForTree)));
    if (body.length > ParsingTurns.MAX_INLINE_BYTES) {
      readmit();
    }
    return read;
  }

  private RequestFields read(BodyTree.Value large) {
    ObjectNode tree = BodyTree.of(body, large, this::holdForTree);
    hold(tree);
    if (body.length > ParsingTurns.MAX_INLINE_BYTES) {
      readmit(); // It may have waited for its turn.
    }
    return RequestFields.ofBody(tree);
  }

  /** Counts memory that the handler is about to keep until its answer, or throws a 503. */
  public void hold(long bytes) {
    if (seat != null) {
      seat.grow(bytes);
    }
  }

  /** The same for a tree that it is about to build, or a 413 if the heap is too small for it. */
  public void holdForTree(long bytes) {
    if (seat != null) {
      seat.growForTree(bytes);
    }
  }

  public void hold(JsonNode tree) {
    long size = (long) Integer.MAX_VALUE - TreeSize.roomAfter(tree, Integer.MAX_VALUE);
    if (size > MAX_UNCOUNTED_TREE_SIZE) {
      hold(size * HEAP_FOR_EACH_OF_TREE_SIZE);
    }
  }

  public byte[] bodyBytes() {
    return body;
  }

  public Upload upload() {
    return requireNonNull(upload, "this route reads its body whole");
  }

  public CatalogState catalog() {
    return CatalogAccess.current(coordinator);
  }

  public Namespace definitions() {
    Namespace found = catalog().namespaces().get(namespace());
    if (found == null) {
      throw ProblemException.missing("namespace " + namespace());
    }
    return found;
  }

  /** Changes the catalog in the caller's name, blocking. Returns whether something was made. */
  public boolean change(Change change) {
    return changes().make(change, null);
  }

  public CatalogChanges changes() {
    return new CatalogChanges(this, RequestMark.of(routing.request(), caller(), body));
  }

  /**
   * Begins a long wait, unless the node has too many. Gives up on it when the client goes away or
   * this node stops.
   */
  public <T> CompletableFuture<T> park(Supplier<CompletableFuture<T>> wait) {
    if (seat != null) {
      seat.beginToWait((long) COPIES_OF_A_BODY * body.length);
    }
    return responder.park(wait.get());
  }

  /**
   * Starts a stream of server-sent events, or adds to it. Completes once the client has taken them.
   */
  public CompletableFuture<?> send(List<ServerEvent> events, PieceSource source) {
    return responder.stream(
        200, ServerEvent.TYPE, ServerEvent.render(events).stretches(), source, admission);
  }

  /** Answers with a view that may hold stand-ins. If it does, it is streamed. */
  public CompletableFuture<ApiAnswer> show(int status, Object view, PieceSource source) {
    Deque<AnswerText.Stretch> text = ApiJson.write(view, new AnswerText()).stretches();
    return text.size() == 1
        ? CompletableFuture.completedFuture(new ApiAnswer.Rendered(status, text.getFirst().text()))
        : responder.stream(status, Responder.JSON, text, source, admission);
  }

  /** The body of a 200 that is too large to hold. Writing blocks while the client is behind. */
  public OutputStream download(String type) {
    return new BufferedOutputStream(
        new OutputStream() {
          @Override
          public void write(int one) {
            write(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int from, int length) {
            readmit();
            responder.stream(200, type, Buffer.buffer(length).appendBytes(bytes, from, length))
                .join();
          }
        },
        DOWNLOAD_PART_BYTES);
  }
}
