package dev.forkline.runbook.tool;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Lexemes;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a tool's calls go, what they look like, and how its replies are read.
 *
 * @param path added to the path of {@code url}
 * @param slashedArgs the arguments that may hold slashes, within one segment of the path
 * @param query gives an object
 * @param secrets the names of those that the templates read
 * @param args what the templates read of the arguments, or null if they read nothing
 * @param job how to follow the query that this request submits, if that is all it does
 */
public record Endpoint(
    URI url,
    Tool.@Nullable Tls tls,
    @Nullable ToolCredentials credentials,
    @Nullable String mcpTool,
    String method,
    Template.@Nullable Text path,
    Set<String> slashedArgs,
    @Nullable Template query,
    Map<String, Template> headers,
    Body body,
    Set<String> secrets,
    @Nullable Usage args,
    @Nullable OnReply output,
    @Nullable OnReply outcome,
    ReplyForm replies,
    @Nullable Pages pages,
    @Nullable Job job) {

  /** What a tool's {@code replies} asks for. */
  public enum ReplyForm {
    /** JSON where it is that, and otherwise text. */
    USUAL,
    /** Nothing is parsed as JSON. */
    TEXT,
    /** An MCP result's blocks, as a list however few they are. */
    CONTENT
  }

  public boolean textReplies() {
    return replies == ReplyForm.TEXT;
  }

  /** Every origin that a call can reach, since no redirect or page leaves its own. */
  public List<Destination> destinations() {
    return credentials instanceof ToolCredentials.OAuth oauth
        ? List.of(Destination.of(url), Destination.of(oauth.tokenUrl()))
        : List.of(Destination.of(url));
  }

  /** What its requests hold of the arguments. */
  Usage argsSent() {
    Usage own = body instanceof Body.Args ? Usage.whole() : requireNonNullElse(args, Usage.kind());
    return job == null ? own : job.requests().map(Endpoint::argsSent).reduce(own, Usage::and);
  }

  /** The templates of its own request, by the names of their fields. */
  public Template request() {
    var fields = new LinkedHashMap<String, Template>();
    fields.put("headers", new Template.Members(headers));
    fields.compute("path", (_, _) -> path);
    fields.compute("query", (_, _) -> query);
    switch (body) {
      case Body.Given(var value) -> fields.put("body", value);
      case Body.AsForm(var form) -> fields.put("body", form);
      case Body.None _, Body.Args _ -> {}
    }
    return new Template.Members(fields);
  }

  /** How those read the arguments. */
  public List<AccessPath> argsReadByRequest() {
    return request().accesses().filter(access -> access.variable() == Variable.ARGS).toList();
  }

  /** How the expressions over its replies read the arguments. */
  Stream<AccessPath> argsReadWithReplies() {
    return withJobRequests()
        .flatMap(Endpoint::overReplies)
        .flatMap(Template::accesses)
        .filter(access -> access.variable() == Variable.ARGS);
  }

  /** All that a call evaluates, to make its requests and to read their replies. */
  public Stream<Expression> expressions() {
    return withJobRequests()
        .flatMap(it -> Stream.concat(Stream.of(it.request()), it.overReplies()))
        .flatMap(it -> it.expressions().stream());
  }

  private Stream<Endpoint> withJobRequests() {
    return Stream.concat(Stream.of(this), job == null ? Stream.empty() : job.requests());
  }

  private Stream<Template> overReplies() {
    return Stream.concat(
            Stream.of(output, outcome, pages == null ? null : pages.next()),
            job == null ? Stream.empty() : job.expressions())
        .filter(Objects::nonNull)
        .map(OnReply::value);
  }

  /** The same request as the submit of a job, whose pages are those of its fetch. */
  Endpoint submitting(Job submitted) {
    return new Endpoint(
        url,
        tls,
        credentials,
        mcpTool,
        method,
        path,
        slashedArgs,
        query,
        headers,
        body,
        secrets,
        args,
        output,
        outcome,
        replies,
        null,
        submitted);
  }

  /** What a request's body holds. */
  public sealed interface Body {
    record None() implements Body {}

    /** The arguments' own bytes. */
    record Args() implements Body {}

    /** JSON, unless it is a string and the Content-Type is not JSON's. */
    record Given(Template value) implements Body {}

    record AsForm(Template fields) implements Body {}
  }

  /**
   * How one read goes through a list's pages.
   *
   * @param next null to follow the {@code Link} header
   * @param end the statuses by which the tool says that a page lies past the last
   */
  public record Pages(int max, @Nullable OnReply next, Set<Integer> end) {
    /** Whether {@code next} spells out this key, in its object or as a string. */
    public boolean names(String key) {
      if (next == null) {
        return false;
      }
      return next.value() instanceof Template.Members(var members)
          ? members.containsKey(key)
          : next.value().expressions().stream()
              .flatMap(each -> Lexemes.of(each.source()).strings().stream())
              .anyMatch(
                  string ->
                      string.written().equals("'" + key + "'")
                          || string.written().equals('"' + key + '"'));
    }
  }

  /** An expression over a reply, and what it reads. */
  public record OnReply(
      Template value, @Nullable Usage body, @Nullable Usage args, Set<String> headers) {
    public boolean readsStatus() {
      return value.accesses().anyMatch(access -> access.variable() == Variable.STATUS);
    }
  }
}
