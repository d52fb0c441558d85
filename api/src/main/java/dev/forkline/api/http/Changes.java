package dev.forkline.api.http;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Makes one request's change in its token's name, once however many tries it has. */
public final class Changes {
  private final Exchange exchange;
  private final Coordinator coordinator;
  private final @Nullable RequestMark mark;

  Changes(Exchange exchange, @Nullable RequestMark mark) {
    this.exchange = exchange;
    this.mark = mark;
    coordinator = exchange.coordinator();
  }

  /**
   * Changes the catalog, blocking. Returns whether something was made.
   *
   * @param expectedHold as {@link Command#expectedHold}
   */
  public boolean make(Change change, @Nullable Long expectedHold) {
    Command command = command(change).expecting(expectedHold);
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

  /** Makes and notes a change that is not the catalog's, unless another try has. It blocks. */
  public void makeAndNote(Supplier<CompletableFuture<Verdict>> change, String action) {
    if (isMade()) {
      return;
    }
    Catalogs.accepted(change.get().join());
    CompletableFuture<Verdict> noted = log(action);
    if (mark != null && mark.again()) {
      Catalogs.accepted(noted.join());
    }
  }

  /** Whether another try of this request has been answered. */
  public boolean isMade() {
    return mark != null
        && exchange.catalog().audit().stream()
            .anyMatch(entry -> entry.command().equals(mark.command()));
  }

  /** Adds to the audit trail without waiting, so that emergencies need no metadata leader. */
  public void note(String action) {
    log(action);
  }

  private CompletableFuture<Verdict> log(String action) {
    LoggerFactory.getLogger(Changes.class).info("{} {}", exchange.token().name(), action);
    return coordinator.change(command(new Change.Note(exchange.scope(), action)));
  }

  private Command command(Change change) {
    Token token = exchange.token();
    // The clock of the node that made the token may be a little ahead of this one's.
    long now = Math.max(coordinator.now(), token.at());
    Command command =
        mark == null
            ? Command.of(token.name(), now, change)
            : new Command(mark.command(), token.name(), now, change);
    return command.in(coordinator.catalog().format());
  }
}
