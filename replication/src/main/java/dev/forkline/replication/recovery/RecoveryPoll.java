package dev.forkline.replication.recovery;

import dev.forkline.replication.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The answers that a recovering replica got, its own first. Every question was asked after that
 * replica started.
 */
public record RecoveryPoll(List<Standing> answers) {

  /** Skips more terms than the silent replicas can have used, so that none is led twice. */
  private static final long FORCED_TERM_GAP = 1_000;

  /**
   * Keeps the answers of replicas that did not restart since the earlier poll. Answers arrive at
   * different times, so an entry could be lost by one replica after it was regained by another that
   * had answered already. Those that are kept all ran at one moment between the two polls.
   */
  public RecoveryPoll steadySince(RecoveryPoll earlier) {
    return new RecoveryPoll(
        answers.stream()
            .filter(a -> earlier.answered(a.id(), e -> e.incarnation() == a.incarnation()))
            .toList());
  }

  /** A bound on all that the asker may have promised, if these answers prove one. */
  public Optional<Trust.Bound> bound() {
    return everyoneAnswered() || witnessed()
        ? Optional.of(new Trust.Bound(Math.max(term(), lostTerms()), best().last()))
        : Optional.empty();
  }

  /** The bound if the silent replicas are written off. It takes a majority. */
  public Optional<Trust.Bound> forcedBound() {
    return roster().quorum(id -> answered(id, _ -> true))
        ? Optional.of(new Trust.Bound(term() + FORCED_TERM_GAP, best().last()))
        : Optional.empty();
  }

  /**
   * Whether a majority has lost a log that the group once had. What they alone held is then gone,
   * and nothing can tell if there was any. A founder that was still alone is no such majority.
   *
   * @param mayBeEmpty those of the silent that are to count as empty
   */
  public boolean hasLostAMajority(Predicate<String> mayBeEmpty) {
    Predicate<String> empty = id -> isEmpty(id) || (silent().contains(id) && mayBeEmpty.test(id));
    return !best().last().equals(Position.EMPTY)
        && roster().anyMajority(empty)
        && roster().all().stream().map(Member::id).filter(empty).count() > 1;
  }

  private boolean isEmpty(String id) {
    return answered(id, a -> !a.whole() && a.last().equals(Position.EMPTY));
  }

  /** Whether one of these members may have gone on without another, whose log cannot show it. */
  public boolean mayHaveSplit() {
    return !witnessed() && roster().all().stream().map(Member::id).anyMatch(roster()::outlives);
  }

  public boolean isOutdatedBy(Standing other) {
    Position last = best().last();
    return other.last().term() > last.term()
        || (!last.reaches(other.last()) && !other.roster().equals(roster()));
  }

  /** The one silent member, if the group {@link Roster#outlives} it. */
  public Optional<String> lostPartner() {
    List<String> silent = silent();
    return silent.stream().filter(id -> silent.size() == 1 && roster().outlives(id)).findAny();
  }

  /** The bound if that one is written off. A replica that is left alone is sent nothing more. */
  public Optional<Trust.Bound> boundWithout(String partner) {
    Standing source = roster().all().size() == 2 ? answers.getFirst() : best();
    return lostPartner()
        .filter(id -> id.equals(partner) && source.roster().outlives(id))
        .map(_ -> new Trust.Bound(term() + FORCED_TERM_GAP, source.last()));
  }

  /** The members according to the most complete log. An older disk may name members long gone. */
  public Roster roster() {
    return best().roster();
  }

  /** Where the most complete log ends. */
  public Position lastEntry() {
    return best().last();
  }

  public List<String> silent() {
    return roster().all().stream().map(Member::id).filter(id -> !answered(id, _ -> true)).toList();
  }

  /** Only a minority has lost data, so whatever a majority once held is among the answers. */
  private boolean everyoneAnswered() {
    return roster().known() && silent().isEmpty();
  }

  /**
   * Every majority that the asker was part of includes a replica that forgot nothing. The leader
   * must be among them, for it may yet count an acknowledgement that only it has seen. A deposed
   * leader will not do: someone here knows a later term.
   */
  private boolean witnessed() {
    return !roster().anyMajority(id -> !answered(id, Standing::whole))
        && answers.stream().anyMatch(a -> a.whole() && a.leads() && a.term() == term());
  }

  /** A majority that was wiped may have had terms that nobody remembers, but its workers do. */
  private long lostTerms() {
    Position last = best().last();
    boolean wiped = roster().anyMajority(this::isEmpty);
    return wiped && !last.equals(Position.EMPTY) ? last.term() + FORCED_TERM_GAP : 0;
  }

  /** The latest term of any answer. */
  public long term() {
    return answers.stream().mapToLong(Standing::term).max().orElse(0);
  }

  private Standing best() {
    // Of two equal logs, only one may know that its last change of members has committed.
    var order =
        Comparator.comparing(Standing::last)
            .thenComparing(a -> a.roster().known())
            .thenComparing(a -> a.roster().previous().isEmpty());
    return answers.stream().max(order).orElseThrow();
  }

  private boolean answered(String id, Predicate<Standing> how) {
    return answers.stream().anyMatch(answer -> answer.id().equals(id) && how.test(answer));
  }
}
