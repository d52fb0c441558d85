package dev.forkline.api.http;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Makes one request's change in its token's name, once however many tries it has. */
public final class Changes {
  private final Exchange exchange;
  private final Coordinator coordinator;
  private final @Nullable RequestMark mark;
  private final String id;

  Changes(Exchange exchange, @Nullable RequestMark mark) {
    this.exchange = exchange;
    this.mark = mark;
    id = mark == null ? UUID.randomUUID().toString() : mark.command();
    coordinator = exchange.coordinator();
  }

  /**
   * Changes the catalog, blocking. Returns whether something was made.
   *
   * @param expectedHold as {@link Command#expectedHold}
   */
  public boolean make(Change change, @Nullable Long expectedHold) {
    Command command = command(id, change).expecting(expectedHold);
    exchange
        .readmit(); // After the command is dated, so that a later token of this name is younger.
    Verdict verdict = coordinator.change(command).join();
    if (verdict instanceof Verdict.Refused) {
      exchange.readmit();
    }
    boolean created = Catalogs.accepted(verdict);
    if (mark != null && mark.again()) {
      Catalogs.accepted(coordinator.change(command.receipt(exchange.scope())).join());
    }
    return created;
  }

  /** The {@link Command#id} that all tries of this request share. */
  public String id() {
    return id;
  }

  /**
   * Makes and notes a change that is not the catalog's, unless another try has been answered. It
   * blocks. The change is given the {@link #id}.
   */
  public void makeAndNote(Function<String, CompletableFuture<Verdict>> change, String action) {
    // The metadata leader looks too, but not before the third format.
    if (isMade()) {
      return;
    }
    boolean refused = mark != null && exchange.catalog().hasRefused(id);
    Catalogs.accepted(refused ? Verdict.Refused.before() : change.apply(id).join());
    CompletableFuture<Verdict> noted = log(action);
    if (mark != null && mark.again()) {
      Catalogs.accepted(noted.join());
    }
  }

  /**
   * Gives the failure back once it is true of every try. An earlier one may still wait in a paused
   * node, and find things otherwise when that wakes.
   */
  CompletableFuture<Answer> failForGood(Throwable failure) {
    ProblemException problem = ProblemException.behind(failure);
    // A token that is unknown now stays so for every try.
    boolean refusal = problem != null && problem.status() / 100 == 4 && problem.status() != 401;
    if (!refusal || mark == null || !mark.again()) {
      return CompletableFuture.failedFuture(failure);
    }
    var note = new Change.Note(exchange.token().namespace(), "repeated a request that was refused");
    return coordinator
        .change(command(Command.refusalOf(id), note))
        .thenCompose(
            noted -> {
              Catalogs.accepted(noted);
              return CompletableFuture.failedFuture(
                  isMade()
                      ? new ProblemException(503, "Another try of this request has taken effect.")
                      : failure);
            });
  }

  /** Whether another try of this request has been accepted. */
  private boolean isMade() {
    return mark != null && exchange.catalog().hasMade(id);
  }

  /** Adds to the audit trail without waiting, so that emergencies need no metadata leader. */
  public void note(String action) {
    log(action);
  }

  private CompletableFuture<Verdict> log(String action) {
    LoggerFactory.getLogger(Changes.class).info("{} {}", exchange.token().name(), action);
    return coordinator.change(command(id, new Change.Note(exchange.scope(), action)));
  }

  private Command command(String under, Change change) {
    Token token = exchange.token();
    // The clock of the node that made the token may be a little ahead of this one's.
    long now = Math.max(coordinator.now(), token.at());
    // A note must not fail the emergency that it tells of, whatever this node has yet to hear.
    int format =
        change instanceof Change.Note ? coordinator.catalog().format() : coordinator.format();
    return new Command(under, token.name(), now, change).in(format);
  }
}
