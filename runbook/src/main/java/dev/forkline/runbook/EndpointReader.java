package dev.forkline.runbook;

import dev.forkline.runbook.Endpoint.Body;
import dev.forkline.runbook.expression.Access;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import java.net.URI;
import java.util.ArrayList;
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

  private final Field tool;
  private final Set<String> secrets = new TreeSet<>();
  private final TemplateReader templates;

  private EndpointReader(Field tool, @Nullable ToolEffect effect) {
    this.tool = tool;
    var allowed = new ArrayList<>(List.of(Variable.SECRETS));
    // One MCP session serves many calls, so its headers cannot depend on any one of them.
    if (!tool.get("mcp").present()) {
      allowed.addFirst(Variable.ARGS);
      if (effect == null || effect == ToolEffect.WRITE) {
        allowed.add(Variable.IDEMPOTENCY_KEY);
      }
    }
    templates = new TemplateReader(allowed, this::checkSecret);
  }

  /** {@code effect} is null if the tool's own is missing or wrong. */
  static Endpoint read(Field tool, @Nullable ToolEffect effect) {
    var reader = new EndpointReader(tool, effect);
    URI url =
        AddressReader.url(
            tool.required(
                "url", "Say where its calls go, such as url: http://127.0.0.1:9000/logs."));
    String method = reader.method(effect);
    return new Endpoint(
        url,
        AddressReader.tls(tool.get("tls"), url),
        CredentialsReader.read(tool),
        reader.mcpTool(),
        method,
        reader.path(),
        reader.slashedArgs(),
        tool.get("query").present() ? reader.templates.object(tool.get("query")) : null,
        reader.headers(),
        reader.body(method),
        Collections.unmodifiableSet(reader.secrets),
        reader.templates.usage(Variable.ARGS),
        onReply(tool.get("output")),
        onReply(tool.get("outcome")),
        tool.get("replies").oneOf(List.of("text")) != null,
        pages(tool.get("pages")));
  }

  private void checkSecret(Access access, Field field) {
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

  private String method(@Nullable ToolEffect effect) {
    Field field = tool.get("method");
    String method = Objects.toString(field.oneOf(METHODS), "POST");
    if (effect != null && effect != ToolEffect.WRITE && METHODS_THAT_CHANGE.contains(method)) {
      field.reject(
          "a read is repeated freely, but " + method + " changes things.",
          "Declare effect: write.");
    }
    return method;
  }

  private @Nullable String mcpTool() {
    Field field = tool.get("mcp");
    if (!field.object(List.of("tool"))) {
      return null;
    }
    tool.forbid(
        "does not apply to an MCP tool", "method", "path", "query", "body", "form", "pages");
    return field.required("tool", "Give the tool's name on the MCP server.").text();
  }

  private Template.@Nullable Text path() {
    Field field = tool.get("path");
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
    if (!tool.get("path").present()) {
      tool.forbid("means nothing without \"path\"", "encode_slashes");
    }
    return tool.get("encode_slashes").setOf(Field::text);
  }

  private static Endpoint.@Nullable Pages pages(Field field) {
    if (!field.object(List.of("max", "next"))) {
      return null;
    }
    Field max = field.required("max", "Say how many pages one read may fetch.");
    return new Endpoint.Pages(max.integer(1, Limits.MAX_PAGES, 1), onReply(field.get("next")));
  }

  private Map<String, Template> headers() {
    var headers = new TreeMap<String, Template>(String.CASE_INSENSITIVE_ORDER);
    tool.get("headers")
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

  private Body body(String method) {
    if (method.equals("GET") || method.equals("HEAD")) {
      tool.forbid("cannot go with " + method, "body", "form");
    }
    if (tool.get("form").present()) {
      tool.forbid("cannot go with \"form\"", "body");
      return new Body.AsForm(templates.object(tool.get("form")));
    }
    Field body = tool.get("body");
    if (body.present()) {
      return body.node().isNull() ? new Body.None() : new Body.Given(templates.value(body));
    }
    return METHODS_WITH_BODY.contains(method) ? new Body.Args() : new Body.None();
  }

  /** A string is a bare expression. An object or a list may hold placeholders. */
  private static Endpoint.@Nullable OnReply onReply(Field field) {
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
    Template value =
        field.at().matchesProperty("outcome")
            ? reader.bare(field)
            : reader.expressionOrValue(field);
    return new Endpoint.OnReply(
        value, reader.usage(Variable.BODY), reader.usage(Variable.ARGS), headers);
  }
}
