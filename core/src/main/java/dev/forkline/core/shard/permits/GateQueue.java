package dev.forkline.core.shard.permits;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.term.Context;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One leader's confirmed calls that queue at its node's gate. */
public final class GateQueue {
  private final Context context;
  private final Map<Long, Ticket> tickets = new LinkedHashMap<>();

  public GateQueue(Context context) {
    this.context = context;
  }

  /** If the permit is not granted at once, {@code onGrant} follows. */
  public Ticket join(CallGate.Target target, long workflowStartedAt, Runnable onGrant) {
    long number = context.nextTicket();
    Runnable wake = () -> context.node.post().accept(new Event.Admitted(number));
    CallGate.Permit permit =
        context.node.gate().confirmed(target, workflowStartedAt, wake, context.now());
    var ticket = new Ticket(number, permit, onGrant);
    tickets.put(number, ticket);
    return ticket;
  }

  public void admitted(long number) {
    Ticket ticket = tickets.get(number);
    if (ticket != null) {
      ticket.onGrant.run();
    }
  }

  public void giveUpAll() {
    List.copyOf(tickets.values()).forEach(Ticket::giveUp);
  }

  /** A place in the queue, until it is used or given up. */
  public final class Ticket {
    private final long number;
    private final CallGate.Permit permit;
    private final Runnable onGrant;

    private Ticket(long number, CallGate.Permit permit, Runnable onGrant) {
      this.number = number;
      this.permit = permit;
      this.onGrant = onGrant;
    }

    public boolean isGranted() {
      return permit.isGranted();
    }

    public boolean lacksOnlyAPlace() {
      return permit.lacksOnlyAPlace();
    }

    public CallGate.Permit use() {
      tickets.remove(number);
      return permit;
    }

    public void giveUp() {
      use().end(new Outcome.NotSent(), 0, context.now());
    }
  }
}
