package dev.forkline.runbook.file;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.lint.BareExpressions;
import dev.forkline.runbook.lint.PoolSecrets;
import dev.forkline.runbook.lint.SettleMisfits;
import dev.forkline.runbook.lint.StaleTime;
import dev.forkline.runbook.lint.StrayInputs;
import dev.forkline.runbook.lint.SuspectExpressions;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.Route;
import dev.forkline.runbook.route.Trigger;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads definitions and inputs. */
public final class Documents {
  static final String BODY = "body";

  private final KnownTools catalog;
  private final Consumer<Json> beforeCompiling;
  private final Map<String, UncheckedDocument> defined = new HashMap<>();
  private final List<Document> documents = new ArrayList<>();
  private final List<Problem> problems = new ArrayList<>();

  private final IncludedRunbooks included;

  /** One that another includes is checked ahead of its place. */
  private final IdentityHashMap<JsonNode, Checked> checked = new IdentityHashMap<>();

  /** {@code source} is null if it is too large, or of no kind. */
  private record Checked(@Nullable Json source, @Nullable Json written, List<Problem> problems) {}

  private Documents(
      List<UncheckedDocument> drafts,
      KnownTools catalog,
      Function<String, @Nullable Json> runbooks,
      Consumer<Json> beforeCompiling) {
    included = new IncludedRunbooks(drafts, runbooks, this::soundSource);
    this.beforeCompiling = beforeCompiling;
    this.catalog = catalog;
  }

  /**
   * Reads files, whose runbooks may use any tool that the files define or {@code knownTools} names.
   * With null for that, a tool that the files do not define is taken on trust. So is a trigger's
   * runbook, if they define no runbook at all.
   */
  public static Reading read(List<SourceFile> files, @Nullable Map<String, ToolEffect> knownTools) {
    return read(files, knownTools, null);
  }

  /** The same, and they may include and start the stored runbooks that {@code runbooks} gives. */
  public static Reading read(
      List<SourceFile> files,
      @Nullable Map<String, ToolEffect> knownTools,
      @Nullable Function<String, @Nullable Json> runbooks) {
    List<Parsed> parsed = files.stream().map(Parsed::from).toList();
    List<UncheckedDocument> all = parsed.stream().flatMap(file -> drafts(file).stream()).toList();
    boolean whole = parsed.stream().allMatch(file -> file.stop() == null);
    var reader =
        new Documents(
            all, catalog(all, knownTools, whole), runbooks != null ? runbooks : _ -> null, _ -> {});
    for (Parsed file : parsed) {
      List<UncheckedDocument> drafts = drafts(file);
      drafts.forEach(reader::check);
      if (file.stop() != null) {
        reader.problems.add(file.stop());
      } else if (drafts.isEmpty()) {
        reader.problems.add(
            new Problem(
                file.file(),
                1,
                "",
                null,
                "the file is empty.",
                "Define something in it, or delete it."));
      }
    }
    reader.checkArgs(reader.toolsOr(_ -> null));
    reader.checkTriggers(
        whole
            && (runbooks != null
                || all.stream().anyMatch(it -> it.kind() == Document.Kind.RUNBOOK)));
    return reader.reading();
  }

  /** Whether a document in the file says that it is a definition, valid or not. */
  public static boolean holdsAny(SourceFile file) {
    return drafts(Parsed.from(file)).stream().anyMatch(draft -> draft.kind() != null);
  }

  /** What some values would make fail in these valid files, and inputs that seem misspelt. */
  public static List<Problem> suspects(List<SourceFile> files, Reading reading) {
    var runbooks = new HashMap<String, Json>();
    reading.documents().forEach(it -> runbooks.put(label(it.kind(), it.name()), it.source()));
    return files.stream()
        .flatMap(file -> drafts(Parsed.from(file)).stream())
        .flatMap(
            draft -> {
              draft.dropExtensions();
              if (draft.kind() == Document.Kind.ROUTE) {
                return Route.suspects(draft.tree().root()).stream().map(draft::problem);
              }
              var found = new ArrayList<>(SuspectExpressions.in(draft.tree().root()));
              Json source = runbooks.get(label(Document.Kind.RUNBOOK, draft.text("name")));
              if (draft.kind() == Document.Kind.RUNBOOK
                  && source != null
                  && !Includes.of(source).isEmpty()) {
                found.addAll(StrayInputs.in(Runbook.of(source)));
              }
              return found.stream().map(draft::problem);
            })
        .limit(Limits.MAX_PROBLEMS)
        .toList();
  }

  /**
   * Reads the body of an apply, whose runbooks may use its own tools and those that are stored.
   * {@code beforeCompiling} may refuse a document by throwing.
   */
  public static Reading readList(
      ApplyBody body, Surroundings stored, Consumer<Json> beforeCompiling) {
    if (!body.problems.isEmpty()) {
      return new Reading(List.of(), body.problems.stream().limit(Limits.MAX_PROBLEMS).toList());
    }
    List<UncheckedDocument> drafts = body.drafts;
    var reader =
        new Documents(
            drafts, catalog(drafts, stored.effects(), true), stored.runbooks(), beforeCompiling);
    drafts.forEach(reader::check);
    reader.checkArgs(reader.toolsOr(stored.tools()));
    reader.checkTriggers(true);
    return reader.reading();
  }

  /** The valid tools that have been read, and else those that none of the documents replaces. */
  private Function<String, @Nullable Tool> toolsOr(Function<String, @Nullable Tool> stored) {
    Map<String, Json> own =
        documents.stream()
            .filter(document -> document.kind() == Document.Kind.TOOL)
            .collect(Collectors.toMap(Document::name, Document::source));
    return name -> {
      if (own.containsKey(name)) {
        return Tool.of(own.get(name));
      }
      return defined.containsKey(label(Document.Kind.TOOL, name)) ? null : stored.apply(name);
    };
  }

  /** Reads a PUT's body: one document, whose kind and name may be left out. */
  public static Reading readBody(
      Document.Kind kind, String name, byte[] body, Map<String, ToolEffect> knownTools) {
    return readBody(kind, name, body, knownTools, _ -> null);
  }

  /** The same, and checks a runbook's arguments against the tools that {@code tools} gives. */
  public static Reading readBody(
      Document.Kind kind,
      String name,
      byte[] body,
      Map<String, ToolEffect> knownTools,
      Function<String, @Nullable Tool> tools) {
    return readBody(kind, name, body, new Surroundings(knownTools, tools, _ -> null), _ -> {});
  }

  /** Checks a runbook that has been read before against other tools, with what it included then. */
  public static List<Problem> recheck(
      String name,
      Json source,
      Map<String, ToolEffect> knownTools,
      Function<String, @Nullable Tool> tools) {
    var around = new Surroundings(knownTools, tools, Includes.of(source)::get);
    return readBody(Document.Kind.RUNBOOK, name, Includes.written(source).bytes(), around, _ -> {})
        .problems();
  }

  /** The same, and {@code beforeCompiling} may refuse the document by throwing. */
  public static Reading readBody(
      Document.Kind kind,
      String name,
      byte[] body,
      Surroundings stored,
      Consumer<Json> beforeCompiling) {
    var reader =
        new Documents(
            List.of(),
            new KnownTools(stored.effects(), stored.effects().keySet(), true),
            stored.runbooks(),
            beforeCompiling);
    UncheckedDocument draft = only(Parsed.fromBody(new SourceFile(BODY, body)), reader.problems);
    if (draft != null) {
      reader.takeFromPath(draft, "kind", kind.word());
      reader.takeFromPath(draft, "name", name);
      reader.check(draft);
      reader.checkArgs(stored.tools());
      reader.checkTriggers(true);
    }
    return reader.problems.isEmpty()
        ? reader.reading()
        : new Reading(List.of(), reader.reading().problems());
  }

  /**
   * Reads a file that holds one value, such as a node's config.
   *
   * @throws InvalidFileException with every problem
   */
  public static Json readValue(SourceFile file) {
    return readValue(file, "the file", field -> Json.of(field.node()));
  }

  /**
   * Reads a file that holds one value, through a reader whose complaints get their line numbers.
   *
   * @throws InvalidFileException with every problem
   */
  public static <T> T readValue(SourceFile file, String label, Function<Field, T> reader) {
    return readValue(Parsed.from(file), label, reader);
  }

  /**
   * Reads a workflow's input.
   *
   * @throws InvalidFileException with every problem
   */
  public static Json readInput(SourceFile file) {
    return readValue(Parsed.fromInput(file), "the file", field -> Json.inOrder(field.node()));
  }

  private static <T> T readValue(Parsed file, String label, Function<Field, T> reader) {
    var problems = new ArrayList<Problem>();
    UncheckedDocument draft = only(file, problems);
    if (draft == null) {
      throw new InvalidFileException(problems);
    }
    problems.addAll(draft.slips());
    if (draft.source(Limits.MAX_FILE_BYTES, problems) != null) {
      var mistakes = new ArrayList<Mistake>();
      T value = reader.apply(Field.root(draft.tree().root(), label, mistakes));
      mistakes.forEach(mistake -> problems.add(draft.problem(mistake)));
      if (problems.isEmpty()) {
        return value;
      }
    }
    throw new InvalidFileException(problems.stream().limit(Limits.MAX_PROBLEMS).toList());
  }

  static @Nullable UncheckedDocument only(Parsed file, List<Problem> problems) {
    List<Tree> trees = file.trees();
    if (trees.size() > 1) {
      // A closing --- starts one more document, which is empty.
      trees = trees.stream().filter(tree -> !tree.root().isNull()).toList();
    }
    if (file.stop() != null) {
      problems.add(file.stop());
    } else if (trees.size() != 1) {
      int line = trees.isEmpty() ? 1 : trees.get(1).line();
      problems.add(
          new Problem(
              file.file(),
              line,
              "",
              null,
              trees.isEmpty() ? "it is empty." : "there are " + trees.size() + " documents here.",
              "Give exactly one document."));
    } else {
      return new UncheckedDocument(file.file(), trees.getFirst());
    }
    return null;
  }

  /** A list at the top of a file is a list of documents. */
  private static List<UncheckedDocument> drafts(Parsed file) {
    return file.trees().stream()
        .flatMap(
            tree ->
                tree.root().isArray()
                    ? IntStream.range(0, tree.root().size()).mapToObj(tree::item)
                    : Stream.of(tree))
        .filter(tree -> !tree.root().isNull())
        .map(tree -> new UncheckedDocument(file.file(), tree))
        .toList();
  }

  /**
   * A tool with mistakes still counts as defined, so that they are not echoed by each step that
   * calls it.
   */
  private static KnownTools catalog(
      List<UncheckedDocument> drafts, @Nullable Map<String, ToolEffect> knownTools, boolean whole) {
    var effects = new HashMap<String, ToolEffect>(knownTools == null ? Map.of() : knownTools);
    var names = new HashSet<>(effects.keySet());
    drafts.stream()
        .filter(draft -> draft.kind() == Document.Kind.TOOL)
        .forEach(
            tool -> {
              names.add(tool.text("name"));
              effects.compute(tool.text("name"), (_, _) -> ToolEffect.named(tool.text("effect")));
            });
    return new KnownTools(effects, names, knownTools != null && whole);
  }

  private void takeFromPath(UncheckedDocument draft, String field, String value) {
    if (draft.tree().root() instanceof ObjectNode object) {
      JsonNode given = object.replace(field, TextNode.valueOf(value));
      if (given != null && !value.equals(given.textValue())) {
        problems.add(
            draft.problem(
                "/" + field,
                "\"" + field + "\" differs from the path, which says \"" + value + "\".",
                "Make them agree, or leave it out."));
      }
    }
  }

  private void check(UncheckedDocument draft) {
    Checked alone = checkOnce(draft);
    var found = new ArrayList<>(alone.problems());
    if (alone.source() != null) {
      Document.Kind kind = requireNonNull(draft.kind());
      checkUnique(draft, kind, found);
      if (found.isEmpty()) {
        documents.add(
            new Document(
                kind,
                draft.text("name"),
                alone.source(),
                requireNonNull(alone.written()),
                draft.file(),
                draft.tree().line()));
      }
    }
    problems.addAll(
        found.stream().distinct().sorted(Comparator.comparingInt(Problem::line)).toList());
  }

  private @Nullable Json soundSource(UncheckedDocument draft) {
    Checked alone = checkOnce(draft);
    return alone.problems().isEmpty() ? alone.source() : null;
  }

  private Checked checkOnce(UncheckedDocument draft) {
    Checked known = draft.kind() == Document.Kind.RUNBOOK ? checked.get(draft.tree().root()) : null;
    if (known == null) {
      known = checkAlone(draft);
      checked.put(draft.tree().root(), known);
    }
    return known;
  }

  private Checked checkAlone(UncheckedDocument draft) {
    var found = new ArrayList<>(draft.slips());
    Document.Kind kind = draft.kind();
    draft.dropExtensions();
    Json written = draft.source(Limits.MAX_DOCUMENT_BYTES, found);
    Json source = written;
    if (kind == null) {
      found.add(
          draft.problem(
              "/kind",
              draft.text("kind").isEmpty()
                  ? "\"kind\" is missing."
                  : "unknown kind " + TextNode.valueOf(draft.text("kind")) + ".",
              "Start it with kind: tool, kind: runbook or kind: route."));
    } else if (written != null) {
      JsonNode root = draft.tree().root();
      var mistakes = new ArrayList<Mistake>();
      if (kind == Document.Kind.RUNBOOK) {
        source = included.join(draft, Field.root(root, "a runbook", mistakes), written);
        root = source.equals(written) ? root : source.tree();
      }
      beforeCompiling.accept(requireNonNull(source));
      mistakes.addAll(
          switch (kind) {
            case TOOL -> Tool.check(root);
            case RUNBOOK -> Runbook.check(root, catalog);
            case ROUTE -> Trigger.check(root);
          });
      mistakes.forEach(mistake -> found.add(draft.problem(mistake)));
    }
    return new Checked(kind == null ? null : source, written, found);
  }

  private void checkArgs(Function<String, @Nullable Tool> tools) {
    for (Document document : List.copyOf(documents)) {
      UncheckedDocument draft = defined.get(label(document.kind(), document.name()));
      if (draft != null && document.kind() == Document.Kind.TOOL) {
        for (Mistake mistake : SettleMisfits.in(document.source(), catalog, tools)) {
          problems.add(draft.problem(mistake));
          documents.remove(document);
        }
      }
      if (draft != null) {
        var mistakes = new ArrayList<Mistake>();
        if (document.kind() == Document.Kind.RUNBOOK) {
          mistakes.addAll(UnusedArgs.in(document.source(), tools));
          mistakes.addAll(StaleTime.in(document.source(), tools));
          mistakes.addAll(BareExpressions.in(document.source()));
        } else if (document.kind() == Document.Kind.TOOL && !draft.text("pool").isEmpty()) {
          mistakes.addAll(PoolSecrets.misusedBy(Tool.of(document.source())));
        }
        for (Mistake mistake : mistakes) {
          problems.add(draft.problem(mistake));
          documents.remove(document);
        }
      }
    }
  }

  /** {@code complete} says that there are no runbooks but those that are read or stored. */
  private void checkTriggers(boolean complete) {
    Map<String, Json> sound =
        documents.stream()
            .filter(document -> document.kind() == Document.Kind.RUNBOOK)
            .collect(Collectors.toMap(Document::name, Document::source));
    for (Document document : documents.stream().filter(it -> it.kind().isTrigger()).toList()) {
      Trigger trigger = Trigger.of(document.source());
      String name = trigger.runbook();
      boolean given = defined.containsKey(label(Document.Kind.RUNBOOK, name));
      Json started = given ? sound.get(name) : included.stored(name);
      UncheckedDocument draft =
          requireNonNull(defined.get(label(document.kind(), document.name())));
      int known = problems.size();
      if (started == null && !given && complete) {
        problems.add(
            draft.problem(
                "/runbook",
                "unknown " + label(Document.Kind.RUNBOOK, name) + ".",
                "Name another, or give it together with this " + document.kind().word() + "."));
      }
      trigger
          .misfits(started == null ? null : Runbook.of(started), catalog)
          .forEach(mistake -> problems.add(draft.problem(mistake)));
      if (problems.size() > known) {
        documents.remove(document);
      }
    }
  }

  private static String label(Document.Kind kind, String name) {
    return kind.word() + " \"" + name + "\"";
  }

  private void checkUnique(UncheckedDocument draft, Document.Kind kind, List<Problem> found) {
    String what = label(kind, draft.text("name"));
    UncheckedDocument first = defined.putIfAbsent(what, draft);
    if (first != null && !draft.text("name").isEmpty()) {
      found.add(
          draft.problem(
              "/name",
              what + " is already defined at " + first.file() + ":" + first.tree().line() + ".",
              "Rename or remove one."));
    }
  }

  private Reading reading() {
    return new Reading(
        List.copyOf(documents), problems.stream().limit(Limits.MAX_PROBLEMS).toList());
  }
}
