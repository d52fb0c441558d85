package dev.forkline.core.shard.writes;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.AttemptPermit;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.Tool;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps in touch with the workers that hold attempts of one write. */
final class Senders {
  /** How a sender seems. */
  enum Health {
    ANSWERING,
    SILENT,
    STOPPED
  }

  private static final long ASK_EVERY_MILLIS = 2000;
  private static final long ASK_AGAIN_MILLIS = 500;

  /** Questions are counted, not seconds, so that a pause of this node is not blamed on a worker. */
  private static final int UNANSWERED_LIMIT = 10;

  private static final class Contact {
    final Write.Intent attempt;
    final AttemptPermit lease;
    final long withinMillis;
    long askAt = Alarms.NEVER;
    int unanswered;

    long askedAt = Long.MIN_VALUE;

    /** How long the tool had had it at {@link #heardAt}, if its worker says that. */
    @Nullable Long toolMillis;

    long heardAt;

    /** When a worker that does not say so first said that it is open. */
    long openFrom = Alarms.NEVER;

    /** When the last question left that was answered with "open". */
    long stillOpenAt = Long.MIN_VALUE;

    Contact(Write.Intent attempt, AttemptPermit lease, long withinMillis) {
      this.attempt = attempt;
      this.lease = lease;
      this.withinMillis = withinMillis;
    }
  }

  private final Context context;
  private final Allowances allowances;
  private final WriteId write;
  private final Tool tool;
  private final Runnable wake;
  private final Map<CallId, Contact> contacts = new LinkedHashMap<>(2);

  Senders(Context context, Allowances allowances, WriteId write, Tool tool, Runnable wake) {
    this.context = context;
    this.allowances = allowances;
    this.write = write;
    this.tool = tool;
    this.wake = wake;
  }

  /** An attempt of this leader's, which is not asked about before it is dispatched. */
  void expect(Write.Intent attempt, long withinMillis, CallGate.Permit permit) {
    // A write waits for its intent in any case, and the allowance is logged with that.
    allowances.allow(count(attempt, withinMillis, permit), withinMillis);
    requireNonNull(contacts.get(attempt.call())).lease.undispatched = true;
  }

  private Allowances.Place count(Write.Intent attempt, long withinMillis, CallGate.Permit permit) {
    var place = allowances.place(write.workflow().namespace(), tool, attempt.worker());
    contacts.put(
        attempt.call(),
        new Contact(
            attempt, new AttemptPermit(context, allowances, permit, place, wake), withinMillis));
    return place;
  }

  /** An attempt of an earlier leader's. It is only ever asked about, never dispatched again. */
  void inherit(Write.Intent attempt, long withinMillis, CallGate.Target target) {
    count(attempt, withinMillis, context.node.gate().adopted(target, context.now()));
    watch(attempt.call(), context.now());
  }

  void onFreeToLeave(CallId call) {
    Contact contact = contacts.get(call);
    if (contact != null) {
      contact.lease.onFreeToLeave();
    }
  }

  void onDispatched(CallId call) {
    Contact contact = contacts.get(call);
    if (contact != null) {
      contact.lease.onDispatched();
    }
    watch(call, context.now() + ASK_EVERY_MILLIS);
    wake.run();
  }

  /**
   * Whether the tool has had an attempt for as long as its step waits, and otherwise asks when that
   * is due. By this clock alone, a pause of this node or a wait for room would be blamed on it.
   */
  boolean isOverdue(CallId call, CallLimits limits, Alarms.Alarm alarm) {
    Contact contact = contacts.get(call);
    if (contact == null || contact.askAt == Alarms.NEVER) {
      return false;
    }
    long timeoutMillis = limits.timeoutMillis();
    if (contact.toolMillis != null) {
      long left = timeoutMillis - contact.toolMillis;
      if (left > 0 && contact.unanswered == 0 && limits.stopsWaitingFirst()) {
        contact.askAt = Math.min(contact.askAt, contact.heardAt + left);
        alarm.ringBy(contact.askAt);
      }
      return left <= 0;
    }
    if (!limits.stopsWaitingFirst()) {
      return false; // Its worker will report the time-out.
    }
    boolean timed = contact.openFrom != Alarms.NEVER;
    long dueAt = timed ? contact.openFrom + timeoutMillis : context.now();
    if (timed ? contact.askedAt < dueAt : contact.askedAt == Long.MIN_VALUE) {
      contact.askAt = Math.min(contact.askAt, dueAt);
      alarm.ringBy(contact.askAt);
    }
    return timed && contact.stillOpenAt >= dueAt;
  }

  private void watch(CallId call, long askAt) {
    Contact contact = contacts.get(call);
    if (contact != null) {
      contact.askAt = askAt;
      contact.lease.expireAfter(context.now(), contact.withinMillis, tool.timeoutMillis());
    }
  }

  void onOpen(CallId call, @Nullable Long toolMillis) {
    Contact contact = contacts.get(call);
    if (contact != null) {
      contact.unanswered = 0;
      contact.askAt = context.now() + ASK_EVERY_MILLIS;
      contact.heardAt = context.now();
      contact.toolMillis = toolMillis;
      if (toolMillis == null) {
        contact.openFrom = Math.min(contact.openFrom, context.now());
        contact.stillOpenAt = contact.askedAt;
      } else if (toolMillis >= tool.timeoutMillis()) {
        // Its worker waits on for a late reply, but its place at the tool lasts only this long.
        contact.lease.end(new Outcome.Unknown("no reply in time", 0), toolMillis);
      }
      wake.run();
    }
  }

  /** Returns whether guesses may have crowded the attempt out. */
  boolean onEnded(CallId call, Outcome outcome, long tookMillis) {
    Contact contact = contacts.remove(call);
    if (contact != null) {
      contact.lease.end(outcome, tookMillis);
      wake.run();
    }
    return contact != null && contact.lease.wasCrowdedOut();
  }

  /** Whether an attempt that may be at the tool counts against a declared limit. */
  boolean holdPlaces() {
    return contacts.values().stream().anyMatch(contact -> contact.lease.isCounted());
  }

  void onLost(WorkerId worker) {
    for (Contact contact : contacts.values()) {
      if (contact.attempt.worker().equals(worker) && contact.askAt != Alarms.NEVER) {
        contact.askAt = Math.min(contact.askAt, context.now());
        wake.run();
      }
    }
  }

  /** Asks the sender if that is due, and sets the alarm for the next time. */
  Health check(Write.Intent attempt, Alarms.Alarm alarm) {
    Contact contact = contacts.get(attempt.call());
    if (contact == null) {
      return Health.ANSWERING;
    }
    if (context.now() >= contact.askAt) {
      WorkerGroup workers = context.node.workers().groupOf(attempt.worker());
      // An answer may lie unread in this node, whose network threads are not this one.
      boolean listens = context.node.workers().deafMillis() <= ASK_AGAIN_MILLIS;
      // One question goes unanswered first, so that a last report on its way can still arrive.
      if (listens && contact.unanswered > 0 && workers.hasStopped(attempt.worker())) {
        return Health.STOPPED;
      }
      context.send(
          attempt.worker(), new ToWorker.Inquire(attempt.call(), write, attempt.deadline()));
      contact.askedAt = context.now();
      if (workers.isCutOff() || contact.unanswered == 0) {
        contact.unanswered = 1;
      } else if (listens) {
        contact.unanswered = Math.min(contact.unanswered, UNANSWERED_LIMIT) + 1;
      }
      contact.askAt = context.now() + ASK_AGAIN_MILLIS;
    }
    alarm.ringBy(contact.askAt);
    return contact.unanswered > UNANSWERED_LIMIT ? Health.SILENT : Health.ANSWERING;
  }
}
