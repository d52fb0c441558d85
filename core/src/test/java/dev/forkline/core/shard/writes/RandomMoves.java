package dev.forkline.core.shard.writes;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.*;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.*;
import java.util.function.Consumer;

/**
 * Gives both machines, for each seed from FROM to TO, 60 random moves that a driver could make. It
 * reaches what the simulator does not: lost majorities, and long chains of rare events.
 */
public final class RandomMoves {
  private static final List<Tool> TOOLS = new ArrayList<>();
  private final Random random;
  private final Tool tool;
  private final boolean check;
  private final boolean keyed;
  private final List<CallId> calls = new ArrayList<>();
  private Write.State state = Write.State.at(new Write.Stage.Due(0, ""), false, null);
  private Restore restore;
  private long now = 1_000_000;
  private boolean forcedUnsent;

  private RandomMoves(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    tool = TOOLS.get(random.nextInt(TOOLS.size()));
    check = random.nextBoolean();
    keyed = random.nextBoolean();
  }

  public static void main(String[] args) {
    for (String window : List.of("", "'deduplicates':'1m',", "'deduplicates':'1h',")) {
      for (String body : List.of("", ",'body':{'k':'${{ secrets.K }}'}")) {
        String text =
            "{'name':'t','effect':'write',"
                + window
                + "'method':'POST','url':'http://x/'"
                + body
                + "}";
        TOOLS.add(Tool.of(Json.parse(text.replace('\'', '"'))));
      }
    }
    int differ = 0;
    int known = 0;
    for (long seed = Long.parseLong(args[0]); seed < Long.parseLong(args[1]); seed++) {
      var moves = new RandomMoves(seed);
      try {
        moves.run();
      } catch (AssertionError | IllegalStateException e) {
        if (moves.forcedUnsent) {
          known++;
        } else if (differ++ < 3) {
          System.out.println("DIFFERS seed " + seed + ": " + e.getMessage());
        }
      }
    }
    System.out.println(
        differ
            + " differ, and "
            + known
            + " after force on an undated write; "
            + SideBySide.MOVES
            + " moves");
  }

  private WriteRules machine() {
    return SideBySide.of(tool, tool.deduplicatesMillis() > 0, check, state, 0, restore);
  }

  private void change(Consumer<WriteRules> move) {
    WriteRules machine = machine();
    move.accept(machine);
    machine.allowForAnUnloggedAttempt(
        () -> restore != null && restore.inPlace() != null && now < restore.at() + 100_000);
    Write.State next = machine.state(now);
    if (!next.equals(state)) {
      if (!next.hasAttemptsForItsStage()) {
        throw new AssertionError("invariant: " + next);
      }
      state = next.with(state.revision() + 1, next.history());
    }
  }

  private boolean isCleared() {
    return Objects.equals(state.clearedFor(), restore == null ? null : restore.id());
  }

  private void run() {
    if (random.nextInt(20) == 0) {
      change(it -> it.askPerson(new Write.Stage.InDoubt("may repeat", true)));
    }
    for (int i = 0; i < 60 && !state.stage().isSettled(); i++) {
      now += random.nextInt(10) == 0 ? random.nextInt(100_000) : random.nextInt(2000);
      change(it -> it.review(now));
      if (state.stage() instanceof Write.Stage.Due due
          && due.at() <= now
          && random.nextInt(4) > 0) {
        release();
      } else {
        happen();
      }
      WriteRules machine = machine();
      machine.hasNeverLeft();
      machine.awaitingGoAhead();
      if (!state.stage().isSettled()) {
        machine.lastSafeAt();
        machine.forgottenAt();
        machine.isResend();
        machine.toEqual();
        machine.sendWithinMillis(0, now);
      }
    }
  }

  private void release() {
    if (!isCleared()) {
      change(it -> it.askPerson(new Write.Stage.InDoubt(Write.RESTORED)));
      return;
    }
    var call = new CallId(0, 1, calls.size(), null);
    calls.add(call);
    var intent = new Write.Intent(call, new WorkerId("w", "i", null), now);
    change(it -> it.release(intent, tool.hasSecretInBytes(), 0, now));
    if (random.nextInt(8) == 0) {
      change(it -> it.withhold(call, now));
    }
  }

  private void happen() {
    int what = random.nextInt(100);
    if (what < 50 && !calls.isEmpty()) {
      CallId call = calls.get(Math.max(0, calls.size() - 1 - Math.max(0, random.nextInt(6) - 3)));
      Outcome outcome =
          switch (random.nextInt(12)) {
            case 0, 1, 2 -> new Outcome.NotSent();
            case 3, 4, 5 -> new Outcome.NotApplied("no", random.nextInt(2) * 3000, false);
            case 6, 7, 8 -> new Outcome.Unknown("500 " + now, random.nextInt(2) * 3000);
            case 9 -> new Outcome.Rejected("HTTP 409", true);
            case 10 -> new Outcome.Rejected(random.nextBoolean() ? "HTTP 422" : "HTTP 400", false);
            default -> new Outcome.Succeeded(Json.NULL, null);
          };
      boolean late =
          state.doubted() && outcome instanceof Outcome.NotApplied && random.nextBoolean();
      change(
          it -> {
            it.excuseDelay(call, 10, now);
            if (late) {
              it.onLate(call);
            }
            if (outcome instanceof Outcome.Succeeded success) {
              it.onSuccess(call, success, 10L, now);
            } else {
              it.onOutcome(call, outcome, WriteAttempt.Witness.WORKER, now);
            }
          });
    } else if (what < 62) {
      change(it -> it.onSilence(now));
    } else if (what < 70 && state.stage() instanceof Write.Stage.Released(var intent, _)) {
      change(
          it -> {
            it.onOverdue("slow", now);
            if (what < 67) {
              it.onLate(intent.call());
            }
          });
    } else if (what < 82 && state.stage() instanceof Write.Stage.InDoubt) {
      var word =
          new Request.Resolve(
              null,
              "s",
              1,
              random.nextInt(10) == 0 ? Json.NULL : null,
              true,
              "p",
              null,
              null,
              state.senders().isEmpty() && state.unloggedSender() == null && random.nextInt(4) == 0
                  ? true
                  : null);
      change(it -> it.resolve(word, now));
      forcedUnsent |= state.firstAt() == 0 && state.resolved().forced();
    } else if (what < 88) {
      change(
          it -> {
            if (what == 87) {
              it.onFound(Json.NULL, "find", now);
            }
            it.onNotFound("not found");
          });
    } else if (what < 90) {
      boolean byPerson = random.nextBoolean();
      change(it -> it.halt(byPerson, keyed, now));
    } else if (what < 91) {
      change(it -> it.detach(now));
    } else if (what < 94) {
      restore = new Restore("r" + now, now, null, null, random.nextBoolean() ? true : null);
      change(WriteRules::onRestored);
    } else if (what < 96 && !isCleared()) {
      change(WriteRules::onRestored);
    } else if (what < 98 && isCleared() && state.stage() instanceof Write.Stage.Due) {
      change(it -> it.onNoWorker("no worker"));
    }
  }
}
