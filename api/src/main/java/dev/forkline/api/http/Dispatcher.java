package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.health.Ailment;
import dev.forkline.coordinator.memory.MemoryPlan;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a request from its route to its answer: token, body, handler. */
final class Dispatcher {
  private static final int TURNS_AT_ONCE = MemoryPlan.OF_PROCESS.turnsAtOnce();
  private static final Duration WAIT_FOR_A_TURN = Duration.ofMillis(Coordinator.PATIENCE_MILLIS);

  /** All who have shown no valid token share one part of the node. */
  private static final String UNKNOWN = "(unknown)";

  private final Coordinator coordinator;
  private final Gatekeeper gatekeeper;
  private final ApiLimits.Patience patience;
  private final WaitingRequests parking;
  private final BodyReader bodies;
  private final OpenRequests open;
  private final Server.Listener listener;

  Dispatcher(
      Coordinator coordinator,
      Gatekeeper gatekeeper,
      Server.Settings settings,
      WaitingRequests parking,
      Server.Listener listener) {
    this.coordinator = coordinator;
    this.gatekeeper = gatekeeper;
    patience = settings.patience();
    open = new OpenRequests(settings.memory());
    this.parking = parking;
    this.listener = listener;
    bodies = new BodyReader(settings.memory().bodies(), patience.body());
  }

  io.vertx.core.Handler<RoutingContext> handlerOf(Route route) {
    RouteThrottle turns =
        route.inTurns() ? new RouteThrottle(TURNS_AT_ONCE, WAIT_FOR_A_TURN) : null;
    return routing -> dispatch(route, turns, routing);
  }

  private void dispatch(Route route, @Nullable RouteThrottle turns, RoutingContext routing) {
    HttpServerRequest request = routing.request();
    String namespace = routing.pathParam("namespace");
    routing.addHeadersEndHandler(_ -> markIfSick(routing.response()));
    var responder =
        new Responder(
            request,
            parking,
            () -> namespace == null ? 1 : coordinator.retryAfterSeconds(namespace),
            patience.idle());
    routing.addHeadersEndHandler(_ -> responder.finishHeaders());
    var answered = new CompletableFuture<Boolean>();
    var finished = new CompletableFuture<Boolean>();
    CompletableFuture<ApiAnswer> answer;
    try {
      if (route.lacksAName(requireNonNullElse(request.path(), ""))) {
        throw new ProblemException(404, "A name in the path is empty, or only dots.");
      }
      Gatekeeper.Presented secret =
          route.access() == RouteAccess.NONE
              ? null
              : gatekeeper.presented(request.getHeader(HttpHeaders.AUTHORIZATION));
      Caller caller = secret == null ? null : callerOf(route, secret, namespace);
      Runnable admission =
          secret == null ? () -> {} : () -> gatekeeper.admit(secret, route.gate(), namespace);
      OpenRequests.Seat seat = seatFor(route, caller, namespace, request);
      if (seat != null) {
        answered.whenComplete((_, _) -> seat.leave());
      }
      Upload upload =
          route.upload() ? bodies.upload(request, route.maxBodyBytes(), answered) : null;
      CompletableFuture<byte[]> whole =
          upload != null || seat == null
              ? CompletableFuture.completedFuture(BodyReader.NOTHING)
              : bodies.read(request, route.maxBodyBytes(), seat.worked());
      // Whoever gave up on a change may have made a later one, which this must not undo.
      if (route.isAdminsChange() || request.getHeader(RequestMark.HEADER) != null) {
        whole = whole.thenCompose(body -> responder.whileAwaited().thenApply(_ -> body));
      }
      if (turns != null) {
        String holder = holder(requireNonNull(caller), namespace);
        // Until it is written, the answer is as large as the work on it.
        Runnable passLater = () -> finished.thenRun(() -> responder.later(turns::pass));
        whole =
            whole.thenCompose(body -> turns.take(holder).thenRun(passLater).thenApply(_ -> body));
      }
      answer =
          whole.thenCompose(
              body ->
                  serve(
                      route,
                      new ApiRequest(
                          coordinator, routing, admission, caller, seat, body, upload, responder)));
    } catch (RuntimeException refusal) {
      answer = CompletableFuture.failedFuture(refusal);
    }
    Supplier<ApiAnswer> outageAnswer = route.outageAnswer();
    if (outageAnswer != null) {
      answer = answer.exceptionallyCompose(failure -> inAnOutage(failure, outageAnswer, request));
    }
    answer
        .whenComplete(
            (value, failure) -> {
              answered.complete(true);
              responder.finish(
                  value,
                  failure,
                  status -> {
                    listener.answered(route, status);
                    discardRest(routing.vertx(), request, status);
                  });
            })
        .whenComplete((_, _) -> finished.complete(true));
  }

  /** Probes and files take none, so that a full node still answers them. */
  private OpenRequests.@Nullable Seat seatFor(
      Route route, @Nullable Caller caller, @Nullable String namespace, HttpServerRequest request) {
    if (caller != null) {
      return open.seat(holder(caller, namespace), request);
    }
    return route.method().equals(HttpMethod.GET) ? null : open.seat(UNKNOWN, request);
  }

  private Caller callerOf(Route route, Gatekeeper.Presented secret, @Nullable String namespace) {
    // A change is refused for its namespace only once it is read, so that this can be remembered.
    return route.isAdminsChange()
        ? gatekeeper.permit(secret, route.gate(), namespace)
        : gatekeeper.admit(secret, route.gate(), namespace);
  }

  private CompletableFuture<ApiAnswer> inAnOutage(
      Throwable failure, Supplier<ApiAnswer> answer, HttpServerRequest request) {
    ProblemException problem = ProblemException.behind(failure);
    if (problem == null || problem.status() != 503 || coordinator.catalogIsCurrent()) {
      return CompletableFuture.failedFuture(failure);
    }
    OpenRequests.Seat seat = open.seat(UNKNOWN, request);
    return CompletableFuture.supplyAsync(answer, Thread::startVirtualThread)
        .whenComplete((_, _) -> seat.leave());
  }

  /** Answers a request that has no route. */
  void refuse(RoutingContext routing, ProblemException problem) {
    Responder.refuse(routing.request(), problem);
    discardRest(routing.vertx(), routing.request(), problem.status());
  }

  /** Whose share of the node a request uses. A tenant has one, whatever path it asks for. */
  private static String holder(Caller caller, @Nullable String namespace) {
    return requireNonNullElse(caller.credential().namespace(), requireNonNullElse(namespace, ""));
  }

  /** When the answer leaves, since a long poll may have come before the sickness or the cure. */
  private void markIfSick(HttpServerResponse response) {
    Ailment ailment = coordinator.ailment();
    if (ailment != null) {
      response.putHeader("forkline-sick", ApiJson.word(ailment));
    }
  }

  private static CompletableFuture<ApiAnswer> serve(Route route, ApiRequest apiRequest) {
    if (!route.isAdminsChange()) {
      return handle(route, apiRequest);
    }
    return CompletableFuture.completedFuture(apiRequest)
        .thenCompose(admitted -> handle(route, admitted))
        .exceptionallyComposeAsync(
            failure -> apiRequest.changes().failForGood(failure), Thread::startVirtualThread);
  }

  private static CompletableFuture<ApiAnswer> handle(Route route, ApiRequest apiRequest) {
    if (route
        .path()
        .startsWith("/v1/")) { // Browsers, probes and scrapers add parameters of their own.
      apiRequest.query().only(route.query().toArray(String[]::new));
      apiRequest.refuseRepeatedParameters();
    }
    if (route.method().equals(HttpMethod.GET)) {
      return whileAdmitted(offTheLoopIfLarge(route, apiRequest), apiRequest);
    }
    apiRequest.readmit(); // A client can hold its body back until its token has been revoked.
    return offTheLoopIfLarge(route, apiRequest);
  }

  private static CompletableFuture<ApiAnswer> offTheLoopIfLarge(
      Route route, ApiRequest apiRequest) {
    return apiRequest.bodyBytes().length <= ParsingTurns.MAX_INLINE_BYTES
        ? route.handle(apiRequest)
        : CompletableFuture.completedFuture(apiRequest)
            .thenComposeAsync(route::handle, Thread::startVirtualThread);
  }

  /** A read can wait for a leader, and then show what was committed after a revocation. */
  private static CompletableFuture<ApiAnswer> whileAdmitted(
      CompletableFuture<ApiAnswer> read, ApiRequest apiRequest) {
    return read.thenApply(
        answer -> {
          apiRequest.readmit();
          return answer;
        });
  }

  /**
   * Many clients read no answer until they have sent their whole body, so a refused body is thrown
   * away for a while before its sender is cut off.
   */
  private void discardRest(Vertx vertx, HttpServerRequest request, int status) {
    if (request.isEnded()) {
      return;
    }

    Promise<Void> over = Promise.promise();
    ConnectionWatch.of(request).holdUntil(over.future(), OpenRequests.textBytes(request));
    long timer =
        vertx.setTimer(
            status == 408 ? 100 : patience.body().toMillis(),
            _ -> {
              over.tryComplete();
              if (request.version() == HttpVersion.HTTP_2) {
                request.response().reset();
              } else {
                ConnectionWatch.of(request).hangUp();
              }
            });
    over.future().onComplete(_ -> vertx.cancelTimer(timer));
    InputMeter input = ConnectionWatch.of(request).input();
    request.handler(_ -> input.settle());
    request.endHandler(_ -> over.tryComplete());
    request.exceptionHandler(_ -> over.tryComplete());
  }
}
