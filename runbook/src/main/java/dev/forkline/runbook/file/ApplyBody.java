package dev.forkline.runbook.file;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The body of an apply, before its documents are checked. */
public final class ApplyBody {
  private static final String LIST = "documents";

  /**
   * How the documents are to be applied.
   *
   * @param owner whom they will belong to; null to leave that as it is
   * @param takeFrom another owner, whose they may be now
   * @param prune whether the owner's other definitions are deleted
   */
  public record Terms(@Nullable String owner, @Nullable String takeFrom, boolean prune) {
    public static final Terms NONE = new Terms(null, null, false);
  }

  final List<Problem> problems = new ArrayList<>();
  List<UncheckedDocument> drafts = List.of();
  private Terms terms = Terms.NONE;
  private boolean dryRun;

  public ApplyBody(byte[] body) {
    UncheckedDocument whole =
        Documents.only(Parsed.fromJson(new SourceFile(Documents.BODY, body)), problems);
    if (whole != null) {
      read(whole);
    }
  }

  private void read(UncheckedDocument body) {
    var mistakes = new ArrayList<Mistake>();
    Field root = Field.root(body.tree().root(), "the body", mistakes);
    root.object(List.of(LIST, "owner", "take_from", "prune", "dry_run"));
    terms = new Terms(owner(root.get("owner")), owner(root.get("take_from")), flag(root, "prune"));
    dryRun = flag(root, "dry_run");
    if (terms.prune() || root.get("take_from").present()) {
      root.required("owner", "Both prune and take_from need one.");
    }
    Field list = root.required(LIST, "List the definitions.");
    int count = list.items().size();
    if (count > Limits.MAX_DOCUMENTS_PER_APPLY) {
      list.reject(
          "there are over " + Limits.MAX_DOCUMENTS_PER_APPLY + " documents.",
          "Apply them in parts, each tool with the runbooks that it changes for.");
    } else if (count == 0 && terms.prune()) {
      list.reject(
          "with no document, prune would delete all that the owner has.",
          "If that is meant, delete each by its name.");
    }
    mistakes.forEach(mistake -> problems.add(body.problem(mistake)));
    body.slips().stream()
        .filter(slip -> !slip.pointer().startsWith("/" + LIST + "/"))
        .forEach(problems::add);
    Tree listed = body.tree().member(LIST);
    drafts =
        IntStream.range(0, problems.isEmpty() ? count : 0)
            .mapToObj(index -> new UncheckedDocument(placeOf(index), listed.item(index)))
            .toList();
  }

  /** What a {@link Problem} has as its file, for the document at this index. */
  public static String placeOf(int index) {
    return LIST + "[" + index + "]";
  }

  private static @Nullable String owner(Field field) {
    String text = field.text();
    boolean fits =
        text != null
            && field.expect(
                Names.OWNER.matcher(text).matches(),
                "1 to 200 visible characters",
                "Use the name of a team or a repository.");
    return fits ? text : null;
  }

  private static boolean flag(Field body, String name) {
    Field field = body.get(name);
    return field.expect(field.node().isBoolean(), "true or false", "Write it without quotes.")
        && field.node().booleanValue();
  }

  public Terms terms() {
    return terms;
  }

  public boolean isDryRun() {
    return dryRun;
  }
}
