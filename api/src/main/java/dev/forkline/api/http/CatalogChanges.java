package dev.forkline.api.http;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.AdminAuthority;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.core.codec.Formats;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Makes one request's change in its caller's name, once however many tries it has. */
public final class CatalogChanges {
  private final ApiRequest apiRequest;
  private final Coordinator coordinator;
  private final @Nullable RequestMark mark;
  private final String id;

  CatalogChanges(ApiRequest apiRequest, @Nullable RequestMark mark) {
    this.apiRequest = apiRequest;
    this.mark = mark;
    id = mark == null ? UUID.randomUUID().toString() : mark.command();
    coordinator = apiRequest.coordinator();
  }

  /**
   * Changes the catalog, blocking. Returns whether something was made.
   *
   * @param expectedHold as {@link Command#expectedHold}
   */
  public boolean make(Change change, @Nullable Long expectedHold) {
    Command command = command(id, change).expecting(expectedHold);
    apiRequest
        .readmit(); // After the command is dated, so that a later token of this name is younger.
    Verdict verdict = coordinator.change(command).join();
    if (verdict instanceof Verdict.Refused) {
      apiRequest.readmit();
    }
    boolean created = CatalogAccess.accepted(verdict);
    if (mark != null && mark.again()) {
      CatalogAccess.accepted(coordinator.change(command.receipt(apiRequest.scope())).join());
    }
    return created;
  }

  /** The catalog as the change would leave it, or its refusal. Nothing is logged. */
  public CatalogState rehearse(Change change, CatalogState before) {
    if (coordinator.format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade("A dry run"));
    }
    Command command = command(UUID.randomUUID().toString(), change);
    String objection = new AdminAuthority(before).controlInTheWay(command);
    if (objection != null) {
      throw new ProblemException(403, objection);
    }
    CatalogState.Applied applied = before.apply(command);
    CatalogAccess.accepted(applied.verdict());
    return applied.state();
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
    boolean refused = mark != null && apiRequest.catalog().hasRefused(id);
    CatalogAccess.accepted(refused ? Verdict.Refused.before() : change.apply(id).join());
    if (mark != null && mark.again()) {
      CatalogAccess.accepted(coordinator.change(log(action)).join());
    } else {
      note(action);
    }
  }

  /**
   * Gives the failure back once it is true of every try. An earlier one may still wait in a paused
   * node, and find things otherwise when that wakes.
   */
  CompletableFuture<ApiAnswer> failForGood(Throwable failure) {
    ProblemException problem = ProblemException.behind(failure);
    // A token that is unknown now stays so for every try.
    boolean refusal = problem != null && problem.status() / 100 == 4 && problem.status() != 401;
    if (!refusal || mark == null || !mark.again() || !apiRequest.caller().may(Role.DEPLOY)) {
      return CompletableFuture.failedFuture(failure);
    }
    var note =
        new Change.Note(
            apiRequest.caller().credential().namespace(), "repeated a request that was refused");
    return coordinator
        .change(command(Command.refusalOf(id), note))
        .thenCompose(
            noted -> {
              CatalogAccess.accepted(noted);
              return CompletableFuture.failedFuture(
                  isMade()
                      ? new ProblemException(503, "Another try of this request has taken effect.")
                      : failure);
            });
  }

  /** Whether another try of this request has been accepted. */
  private boolean isMade() {
    return mark != null && apiRequest.catalog().hasMade(id);
  }

  /** Adds to the audit trail as an {@link AuditNote}. It blocks. */
  public void note(String action) {
    Command note = log(action);
    var _ = AuditNote.add(() -> coordinator.change(note));
  }

  private Command log(String action) {
    LoggerFactory.getLogger(CatalogChanges.class).info("{} {}", apiRequest.caller().name(), action);
    return command(id, new Change.Note(apiRequest.scope(), action));
  }

  private Command command(String under, Change change) {
    Caller caller = apiRequest.caller();
    // A note must not fail the emergency that it tells of, whatever this node has yet to hear.
    int format =
        change instanceof Change.Note ? coordinator.catalog().format() : coordinator.format();
    return new Command(under, caller.name(), coordinator.now(), change)
        .under(caller.credential())
        .in(format);
  }
}
