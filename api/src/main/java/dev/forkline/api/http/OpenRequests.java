package dev.forkline.api.http;

import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The requests that a node has admitted and not answered. Those that wait on purpose are counted
 * apart, so that they never keep out a submission.
 */
final class OpenRequests {
  /** About what a request costs on this node and at its leader, beside its text. */
  private static final int REQUEST_BYTES = 3 << 10;

  /** About what a header costs beside its text, which may be three bytes. */
  static final int HEADER_BYTES = 128;

  /** No more threads build trees, so smaller ones need no counting. Virtual ones use every core. */
  private static final int TREES_AT_ONCE = 10 + Runtime.getRuntime().availableProcessors();

  private final long mostAtOnce;
  private final long maxTreeBytes;
  private final OpenRequestBudget working;
  private final OpenRequestBudget waiting;

  OpenRequests(ApiLimits.Memory memory) {
    maxTreeBytes = memory.treeBytes();
    mostAtOnce = memory.open().limitBytes() / 2;
    working =
        new OpenRequestBudget(memory.open(), "This node has too many open requests. Ask another.");
    waiting =
        new OpenRequestBudget(
            memory.waiting(), "This node has too many long polls and event streams. Ask another.");
  }

  /** One request's place. Any thread may use it. */
  final class Seat {
    private final String holder;
    private final long bytes;
    private final CompletableFuture<Boolean> worked = new CompletableFuture<>();
    private Runnable giveBack;
    private long grown;
    private boolean mayMove = true;

    private Seat(String holder, long bytes) {
      this.holder = holder;
      this.bytes = bytes;
      giveBack = working.take(holder, bytes);
    }

    /**
     * Counts more until it leaves, or throws a 503. However much it asks for, a request finds room
     * on an idle node.
     */
    synchronized void grow(long more) {
      long counted = Math.min(more, mostAtOnce - grown);
      if (mayMove && counted > 0) {
        Runnable before = giveBack;
        Runnable added = working.take(holder, counted);
        grown += counted;
        giveBack =
            () -> {
              before.run();
              added.run();
            };
      }
    }

    /**
     * Makes room for a tree that is about to be built, here and then at the leader. Throws a 413 if
     * there can never be any, and a 503 while another large one is in hand.
     */
    void growForTree(long treeBytes) {
      if (treeBytes > maxTreeBytes) {
        throw new ProblemException(
            413,
            "This body has so many values that reading it takes about %d MiB, and this node allows %d. Make it smaller, or give the coordinators more heap."
                .formatted(treeBytes >> 20, maxTreeBytes >> 20));
      }
      if (treeBytes > mostAtOnce / TREES_AT_ONCE) {
        grow(treeBytes);
      }
    }

    /** Completes once it waits, or has left. */
    CompletableFuture<?> worked() {
      return worked;
    }

    /** Counts it, and what it keeps, as waiting from now on, or throws a 503. */
    synchronized void beginToWait(long keptBytes) {
      if (mayMove) {
        Runnable next = waiting.take(holder, bytes + keptBytes);
        leave();
        giveBack = next;
      }
    }

    synchronized void leave() {
      giveBack.run();
      giveBack = () -> {};
      mayMove = false;
      worked.complete(true);
    }
  }

  /** Throws a 503 if there is no room for this holder. */
  Seat seat(String holder, HttpServerRequest request) {
    return new Seat(holder, REQUEST_BYTES + textBytes(request));
  }

  /** What a request's URL and headers take for as long as its stream is open. */
  static long textBytes(HttpServerRequest request) {
    long bytes = request.uri() == null ? 0 : request.uri().length();
    for (Map.Entry<String, String> header : request.headers()) {
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }
}
