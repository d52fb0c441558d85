package dev.forkline.runbook.model;

import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a step asks for, given the outputs that it reads. */
public sealed interface Demand {
  /** Its condition is false. */
  record Skip() implements Demand {}

  /** Its round does not run, so neither it nor any other step before {@code end} has an entry. */
  record Pass(int end) implements Demand {}

  /** A block's own expression fails the workflow just before it. */
  record BlockFails(String block, String error) implements Demand {}

  /**
   * It fails, because one of its expressions cannot be evaluated or it says {@code end: failed}.
   */
  record Invalid(String error) implements Demand {}

  /**
   * One call of its tool, or with {@code forEach} one for each item, which may be none.
   *
   * @param roster set if the step carries on after an item fails
   */
  record Calls(List<Invocation> items, boolean forEach, @Nullable ItemRows roster)
      implements Demand {
    public Calls(List<Invocation> items, boolean forEach) {
      this(items, forEach, null);
    }

    /** The arguments as the step's record shows them. */
    public Json args() {
      return forEach
          ? args(items.stream().map(Invocation::args).toList())
          : items.getFirst().args();
    }

    /** The same, given what each call really sent. */
    public Json args(List<Json> sent) {
      return forEach ? Json.array(roster == null ? sent : roster.align(sent)) : sent.getFirst();
    }
  }

  /**
   * What all the members of a {@link WriteGroup} ask for. No single step's evaluation gives one.
   *
   * @param calls of those members that have one
   */
  record Group(Calls calls, List<Member> members) implements Demand {
    /**
     * @param call its place among the calls
     * @param error why it has none; null if it is skipped
     */
    public record Member(int call, @Nullable String error) {
      public static Member uncalled(@Nullable String error) {
        return new Member(-1, error);
      }

      public boolean hasCall() {
        return call >= 0;
      }
    }

    /** A group's own demand, or one step's calls with a member for each item. */
    public static Group of(Demand demand) {
      if (!(demand instanceof Calls calls)) {
        return (Group) demand;
      }
      ItemRows roster = calls.roster();
      int size = roster == null ? calls.items().size() : roster.items().size();
      var members = new ArrayList<Member>(size);
      int call = 0;
      for (int place = 0; place < size; place++) {
        String error = roster == null ? null : roster.items().get(place).error();
        members.add(error == null ? new Member(call++, null) : Member.uncalled(error));
      }
      return new Group(calls, members);
    }

    public int firstCalled() {
      return members.indexOf(new Member(0, null));
    }
  }

  /** The workflow completes here, with this output. */
  record Finish(Json output) implements Demand {}

  record Wait(long millis) implements Demand {}

  /** A signal. A time-out of 0 means none. */
  record Listen(long timeoutMillis) implements Demand {}

  /** A person's consent. A time-out of 0 means none. */
  record Approval(String message, long timeoutMillis) implements Demand {}
}
