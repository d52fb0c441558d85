package dev.forkline.runbook.tool;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.tool.Endpoint.Body;
import dev.forkline.runbook.tool.Endpoint.ReplyForm;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a tool that make up its {@link Endpoint}. */
final class EndpointReader {
  private static final List<String> METHODS =
      List.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE");
  private static final Set<String> METHODS_WITH_BODY = Set.of("POST", "PUT", "PATCH");
  private static final Set<String> METHODS_THAT_CHANGE = Set.of("PUT", "PATCH", "DELETE");
  private static final Pattern HEADER_NAME = Pattern.compile("[\\w!#$%&'*+.^`|~-]+");
  private static final Pattern OUR_HEADERS =
      Pattern.compile(
          "host|content-length|transfer-encoding|connection|upgrade|expect|te|idempotency-key|forkline-.*",
          Pattern.CASE_INSENSITIVE);

  /** A command's, which nothing dials. */
  private static final URI NO_ADDRESS = URI.create("http://command.invalid");

  /** The tool, or one of the requests of its job. */
  private final Field request;

  private final Set<String> secrets = new TreeSet<>();
  private final TemplateReader templates;

  private EndpointReader(Field request, List<Variable> allowed) {
    this.request = request;
    templates = new TemplateReader(allowed, this::checkSecret);
  }

  private static List<Variable> variables(Field tool, @Nullable ToolEffect effect) {
    // One MCP session serves many calls, so its headers cannot depend on any one of them.
    if (tool.get("mcp").present()) {
      return List.of(Variable.SECRETS);
    }
    return effect == null || effect == ToolEffect.WRITE || tool.get("job").present()
        ? List.of(Variable.ARGS, Variable.SECRETS, Variable.IDEMPOTENCY_KEY)
        : List.of(Variable.ARGS, Variable.SECRETS);
  }

  /** {@code effect} is null if the tool's own is missing or wrong. */
  static Endpoint read(Field tool, @Nullable ToolEffect effect) {
    var reader = new EndpointReader(tool, variables(tool, effect));
    URI url = url(tool);
    String method =
        reader.method(
            "POST", effect == null || effect == ToolEffect.WRITE, "Declare effect: write.");
    var endpoint =
        new Endpoint(
            url,
            AddressReader.tls(tool.get("tls"), url),
            CredentialsReader.read(tool),
            reader.mcpTool(),
            method,
            reader.path(),
            reader.slashedArgs(),
            reader.query(),
            reader.headers(tool.get("headers")),
            reader.body(
                method, METHODS_WITH_BODY.contains(method) ? new Body.Args() : new Body.None()),
            Collections.unmodifiableSet(reader.secrets),
            reader.templates.usage(Variable.ARGS),
            onReply(tool.get("output"), false),
            onReply(tool.get("outcome"), true),
            replyForm(tool),
            pages(tool.get("pages")),
            null);
    Job job = JobReader.read(tool, endpoint, reader.reads(Variable.IDEMPOTENCY_KEY));
    return job == null ? endpoint : endpoint.submitting(job);
  }

  private static URI url(Field tool) {
    if (!tool.get("command").present()) {
      return AddressReader.url(
          tool.required("url", "Say where its calls go, such as url: http://127.0.0.1:9000/logs."));
    }
    tool.required("pool", "Only a pool's workers run commands, so name the pool.");
    tool.forbid(
        "does not apply to a command",
        "url",
        "method",
        "path",
        "query",
        "headers",
        "body",
        "form",
        "pages",
        "job",
        "oauth",
        "aws",
        "tls",
        "not_applied");
    return NO_ADDRESS;
  }

  /** A poll, fetch or cancel. It has the tool's address, credentials and headers. */
  static Endpoint ofJob(Field tool, Field request, Endpoint submit) {
    var reader =
        new EndpointReader(
            request,
            List.of(Variable.JOB_ID, Variable.ARGS, Variable.SECRETS, Variable.IDEMPOTENCY_KEY));
    String role = request.at().last().getMatchingProperty();
    int mistakesBefore = request.mistakes().size();
    boolean hasBody = request.get("body").present() || request.get("form").present();
    String method =
        reader.method(hasBody ? "POST" : "GET", role.equals("cancel"), "Use GET or POST.");
    Template.Text path = reader.path();
    Template query = reader.query();
    Body body = reader.body(method, new Body.None());
    Map<String, Template> own = reader.headers(request.get("headers"));
    // A cancel is sent on guesses, so it must not be able to touch anything but its own job.
    if (!reader.reads(Variable.JOB_ID) && request.mistakes().size() == mistakesBefore) {
      request.reject(
          request.label() + " does not say which job it is about.",
          "Put ${{ job_id }} in its path, query, headers or body.");
    }
    var headers = new TreeMap<String, Template>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(reader.headers(tool.get("headers").checked()));
    headers.putAll(own);
    return new Endpoint(
        submit.url(),
        submit.tls(),
        submit.credentials(),
        null,
        method,
        path,
        submit.slashedArgs(),
        query,
        Collections.unmodifiableMap(headers),
        body,
        Collections.unmodifiableSet(reader.secrets),
        reader.templates.usage(Variable.ARGS),
        submit.output(),
        submit.outcome(),
        submit.replies(),
        role.equals("fetch") ? submit.pages() : null,
        null);
  }

  private boolean reads(Variable variable) {
    return templates.usage(variable) != null;
  }

  private @Nullable Template query() {
    return request.get("query").present() ? templates.object(request.get("query")) : null;
  }

  private void checkSecret(AccessPath access, Field field) {
    if (access.variable() != Variable.SECRETS) {
      return;
    }
    String name = access.member();
    if (name == null || !Names.SECRET.matcher(name).matches()) {
      field.reject(
          "a secret must be named in full.", "Write secrets.NAME, with letters, digits and _.");
    } else {
      secrets.add(name);
    }
  }

  private String method(String usual, boolean mayChange, String fix) {
    Field field = request.get("method");
    String method = Objects.toString(field.oneOf(METHODS), usual);
    if (!mayChange && METHODS_THAT_CHANGE.contains(method)) {
      field.reject("a read is repeated freely, but " + method + " changes things.", fix);
    }
    return method;
  }

  private @Nullable String mcpTool() {
    Field field = request.get("mcp");
    if (!field.object(List.of("tool"))) {
      return null;
    }
    request.forbid(
        "does not apply to an MCP tool", "method", "path", "query", "body", "form", "pages", "job");
    return field.required("tool", "Give the tool's name on the MCP server.").text();
  }

  private Template.@Nullable Text path() {
    Field field = request.get("path");
    String text = field.text();
    if (text == null || !field.expect(text.startsWith("/"), "a path", "Start it with /.")) {
      return null;
    }
    Template.Text path = templates.value(field) instanceof Template.Text parts ? parts : null;
    List<String> pieces = path == null ? List.of(text) : path.pieces();
    if (path != null || !text.contains("${{")) {
      boolean escaped = pieces.stream().allMatch(piece -> Names.PATH_TEXT.matcher(piece).matches());
      field.expect(
          escaped, "a path", "Percent-encode its special characters, and put parameters in query.");
    }
    return path == null ? new Template.Text(pieces, List.of()) : path;
  }

  private Set<String> slashedArgs() {
    if (!request.get("path").present()) {
      request.forbid("means nothing without \"path\"", "encode_slashes");
    }
    return request.get("encode_slashes").setOf(Field::text);
  }

  private static Endpoint.@Nullable Pages pages(Field field) {
    if (!field.object(List.of("max", "next", "end"))) {
      return null;
    }
    Field max = field.required("max", "Say how many pages one read may fetch.");
    return new Endpoint.Pages(
        max.integer(1, Limits.MAX_PAGES, 1),
        onReply(field.get("next"), false),
        end(field.get("end")));
  }

  private static Set<Integer> end(Field field) {
    var statuses = new TreeSet<Integer>();
    for (Field each : field.node().isArray() ? field.items() : List.of(field)) {
      int status = each.integer(400, 499, 0);
      if (status == 408 || status == 429) {
        each.reject(status + " asks for another try, so it cannot end a list.", "Remove it.");
      } else if (status == 499) {
        // Stored tools may have it.
        var _ =
            each.flaw(
                "499 says that a request was cut short, so it cannot end a list.", "Remove it.");
      } else if (each.present()) {
        statuses.add(status);
      }
    }
    return Collections.unmodifiableSet(statuses);
  }

  private static ReplyForm replyForm(Field tool) {
    List<String> forms = tool.get("mcp").present() ? List.of("text", "content") : List.of("text");
    return switch (tool.get("replies").oneOf(forms)) {
      case null -> ReplyForm.USUAL;
      case "text" -> ReplyForm.TEXT;
      default -> ReplyForm.CONTENT;
    };
  }

  private Map<String, Template> headers(Field given) {
    var headers = new TreeMap<String, Template>(String.CASE_INSENSITIVE_ORDER);
    given
        .members()
        .forEach(
            (name, field) -> {
              if (!HEADER_NAME.matcher(name).matches()) {
                field.reject(
                    field.label() + " is not a header's name.", "Use letters, digits and dashes.");
              } else if (OUR_HEADERS.matcher(name).matches()) {
                field.reject(
                    "Forkline sets the header " + field.label() + " itself.", "Remove it.");
              } else if (headers.put(name, templates.value(field)) != null) {
                field.reject("the header " + field.label() + " is given twice.", "Remove one.");
              }
              field.expect(field.node().isValueNode(), "a string", "Join its values with commas.");
            });
    return Collections.unmodifiableMap(headers);
  }

  private Body body(String method, Body usual) {
    if (method.equals("GET") || method.equals("HEAD")) {
      request.forbid("cannot go with " + method, "body", "form");
    }
    if (request.get("form").present()) {
      request.forbid("cannot go with \"form\"", "body");
      return new Body.AsForm(templates.object(request.get("form")));
    }
    Field body = request.get("body");
    if (body.present()) {
      return body.node().isNull() ? new Body.None() : new Body.Given(templates.value(body));
    }
    return usual;
  }

  /**
   * A string is a bare expression. Unless it must be {@code bare}, an object or a list may hold
   * placeholders.
   */
  static Endpoint.@Nullable OnReply onReply(Field field, boolean bare) {
    if (!field.present()) {
      return null;
    }
    var headers = new TreeSet<String>();
    var reader =
        new TemplateReader(
            List.of(Variable.STATUS, Variable.HEADERS, Variable.BODY, Variable.ARGS),
            (access, at) -> {
              if (access.variable() != Variable.HEADERS) {
                return;
              }
              // Their names have no case, and a map's keys have.
              if (access.member() == null) {
                at.reject(
                    "a header must be named in full.",
                    "Write headers['Name'], or headers[?'Name'].hasValue().");
              } else {
                headers.add(access.member());
              }
            });
    Template value = bare ? reader.bare(field) : reader.expressionOrValue(field);
    return new Endpoint.OnReply(
        value, reader.usage(Variable.BODY), reader.usage(Variable.ARGS), headers);
  }
}
