package dev.forkline.worker.call;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.worker.http.ReplyRoom;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the requests of one {@link CallPart} fill, which a tool can make far larger than
 * their arguments. Those follow one another, so it needs no lock.
 */
final class RequestRoom {
  private static final ByteBudget REQUESTS = new ByteBudget(Runtime.getRuntime().maxMemory() / 16);

  /** What a header takes beside its text. */
  private static final int HEADER_BYTES = 128;

  private final ReplyRoom call;
  private volatile ByteBudget.@Nullable Reservation portion;
  private volatile boolean paidAsAReply;

  RequestRoom(ReplyRoom call) {
    this.call = call;
  }

  /** If this is false, the request is to be dropped. {@code makeAgain} runs once it would fit. */
  boolean admits(ToolRequest request, Runnable makeAgain) {
    long bytes = (long) request.target().length() + request.body().length;
    for (var header : request.headers().entrySet()) {
      bytes += HEADER_BYTES + header.getValue().length();
    }
    if (bytes <= ByteBudget.SMALL_BYTES) {
      return true;
    }
    if (paidAsAReply) {
      paidAsAReply = false;
      return true;
    }
    // Those who hold this room wait for the replies', so who holds that must never wait for this.
    if (call.holdsAny()) {
      return call.take(
          bytes,
          () -> {
            paidAsAReply = true;
            CallThreads.ASIDE.of(call.line()).execute(makeAgain);
          });
    }
    ByteBudget.Reservation held = portion;
    if (held == null) {
      held = REQUESTS.portion(call.line());
      portion = held;
    }
    call.beginWait();
    Runnable goOn =
        () -> {
          call.endWait();
          makeAgain.run();
        };
    boolean granted = held.growTo(bytes, () -> CallThreads.ASIDE.of(call.line()).execute(goOn));
    if (granted) {
      call.endWait();
    }
    return granted;
  }

  void giveBack() {
    ByteBudget.Reservation held = portion;
    if (held != null) {
      held.close();
    }
  }
}
