package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A list is read whole, or the read fails. */
class PagesTest extends Rig {
  private static final String PAGED = "method: GET\npages: {max: 5}";

  private void firstPageLinks(String link, int secondStatus) {
    server.script =
        request -> {
          if (request.line().contains("?")) {
            request.reply(secondStatus, "[2]");
          } else {
            request.reply(200, "[1]", "Link: " + link);
          }
        };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<?p=2>; title=\"sorted; rel=age\"; rel=\"next\"",
        "<?p=0>; title=\"19\\\" racks\"; rel=prev, <?p=2>; rel=next",
        "<?p=2>; rel='next'",
        "<?p=2>;crossorigin;REL = \"last next\""
      })
  void aLinkIsReadWithItsQuoting(String link) throws Exception {
    firstPageLinks(link, 200);

    assertThat(leader.read(tool("read", PAGED), "{}")).isEqualTo(success("[1,2]"));
    assertThat(server.seen.getLast().line()).contains("?p=2 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"?p=2; rel=next | 200", "<?p=2>; rel=next | 404"})
  void aPartDoesNotPassForTheWhole(String link, int status) throws Exception {
    firstPageLinks(link, status);

    assertThat(
            leader.read(tool("read", PAGED, "outcome: \"status == 404 ? 'applied' : null\""), "{}"))
        .isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
  {g: '${{ body.?g }}', from: '${{ body.?from }}'} | {"own":1,"g":"b"}
  "{'g': body.?g, 'from': body.?from}" | {"own":1,"g":"b"}
  body | {"own":1,"g":"b","from":"x"}
  """)
  void aCursorLosesOnlyThePartsThatItsNextNames(String next, String third) throws Exception {
    List<String> pages = List.of("{\"g\":\"a\",\"from\":\"x\"}", "{\"g\":\"b\"}", "{}");
    server.script = request -> request.reply(200, pages.get(server.seen.size() - 1));

    leader.read(tool("read", "pages: {max: 5, next: " + next + "}", "output: []"), "{\"own\":1}");

    assertThat(server.seen.getLast().body()).isEqualTo(third);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
  {from: '${{ body.?from }}', page: '${{ has(body.from) ? args.page : null }}'} | 7
  {from: '${{ body.?from }}', page: '${{ has(body.from) ? args.page + 1 : null }}'} | "c2"
  "has(body.from) ? '?from=' + string(body.from + args.page) : ''" | 7
  """)
  void aCursorThatHasExpiredFailsTheReadThoughNextReadsTheArguments(String next, String from)
      throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() == 1 ? 200 : 404,
                server.seen.size() == 1 ? "{\"from\":" + from + "}" : "{}");
    Json listing =
        tool(
            "read",
            "pages: {max: 5, next: " + next + "}",
            "outcome: \"status == 404 ? 'applied' : null\"",
            "output: []");

    assertThat(leader.read(listing, "{\"page\":1}"))
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, it -> assertThat(it.reason()).contains("HTTP 404"));
  }

  private Json countedBy(String next) {
    return tool(
        "read",
        "pages: {max: 5, next: \"status == 404 ? null : " + next + "\"}",
        "outcome: \"status == 404 ? 'applied' : null\"",
        "output: \"status == 404 ? [] : [args.page]\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'page': args.page + 1}                                    | {"page":1,"id":1}  | 2
          {'page': args.page + 1}                                    | {"page":1,"id":1}  | 3
          {'page': args.page + 1, 'id': body.id}                     | {"page":1,"id":1}  | 3
          {'page': args.page + 1, 'id': body.name}                   | {"page":1,"q":"x"} | 3
          {'page': args.page + 1, 'id': args.?id.orValue(body.id)}   | {"page":1}         | 2
          {'page': args.page + 1, 'id': args.?id.orValue(body.id)}   | {"page":1}         | 4
          {'page': args.page + 1, 'id': body.id == 1 ? body.id : null} | {"page":1}       | 2
          """)
  void aSearchThatExpiresFailsTheReadWhereverItsIdCameFrom(String next, String args, int expiresAt)
      throws Exception {
    server.script =
        request -> {
          boolean expired = server.seen.size() >= expiresAt && request.body().contains("\"id\"");
          request.reply(expired ? 404 : 200, "{\"id\":1,\"name\":\"x\"}");
        };

    assertThat(leader.read(countedBy(next), args))
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, it -> assertThat(it.reason()).contains("HTTP 404"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soDoesOneThatWouldStartAgainAtItsFirstPage(int expiresAt) throws Exception {
    server.script = request -> request.reply(server.seen.size() == expiresAt ? 404 : 200, "{}");

    assertThat(leader.read(countedBy("{'page': args.page + 1}"), "{\"page\":1}"))
        .asString()
        .contains("Rejected", "name it as end", "HTTP 404");
    assertThat(server.seen).hasSize(expiresAt);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          404        | 3 | 404 | Succeeded[output=[1,2],
          [400, 416] | 2 | 416 | Succeeded[output=[1],
          404        | 3 | 410 | Rejected
          404        | 3 | 503 | Unknown
          404        | 1 | 404 | Rejected
          """)
  void aListEndsWithAStatusThatItsToolNames(String end, int page, int status, String outcome)
      throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() == page ? status : 200, "[" + server.seen.size() + "]");
    Json counted =
        tool("read", "pages: {max: 5, next: {page: '${{ args.page + 1 }}'}, end: " + end + "}");

    assertThat(leader.read(counted, "{\"page\":1}")).asString().startsWith(outcome);
    assertThat(server.seen).hasSize(page);
  }

  @Test
  void aLinkThatHasNoResultsIsNotFollowed() throws Exception {
    server.script =
        request ->
            request.reply(
                200,
                "[1]",
                "Link: <?c=0>; rel=\"previous\"; results=\"false\", <?c=1>; rel=\"next\"; results=\"%s\""
                    .formatted(server.seen.size() < 2));

    assertThat(leader.read(tool("read", PAGED), "{}")).isEqualTo(success("[1,1]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"302 | Location: ?at=Zürich", "200 | Link: <?at=Zürich>; rel=next"})
  void anAddressInAHeaderKeepsItsBytes(int status, String header) throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() == 1 ? status : 200,
                "[]",
                server.seen.size() == 1 ? header : "A: b");

    leader.read(tool("read", PAGED), "{}");

    assertThat(server.seen.getLast().line()).isEqualTo("GET /tool?at=Z%C3%BCrich HTTP/1.1");
  }

  @Test
  void anAddressInABodyIsNotNormalised() throws Exception {
    server.script =
        request ->
            request.reply(
                200,
                server.seen.size() == 1 ? "{\"next\":\"?at=e\u0301\"}" : "{}",
                "Owner: Jürgen");

    assertThat(
            leader.read(
                tool(
                    "read",
                    "pages: {max: 5, next: body.?next}",
                    "output: ['${{ headers.Owner }}']"),
                "{}"))
        .isEqualTo(success("[\"Jürgen\",\"Jürgen\"]"));
    assertThat(server.seen.getLast().line()).contains("?at=e%CC%81 ");
  }

  @Test
  void noCacheMayAnswerOrKeepAnyRequestOfARead() throws Exception {
    firstPageLinks("<?p=2>; rel=next", 200);

    leader.read(tool("read", PAGED), "{}");

    assertThat(server.seen)
        .extracting(seen -> seen.headers().get("Cache-Control"))
        .containsExactly("no-cache, no-store", "no-cache, no-store");
  }

  @ParameterizedTest
  @CsvSource({"/login, Rejected", "/v2/tool/?page=2, Succeeded"})
  void anEndCountsOnlyIfItAnswersForThatPage(String location, String outcome) throws Exception {
    server.script =
        request -> {
          switch (server.seen.size()) {
            case 1 -> request.reply(200, "[1]", "Link: </tool?page=2>; rel=next");
            case 2 -> request.reply(302, "", "Location: " + location);
            default -> request.reply(404, "");
          }
        };

    assertThat(leader.read(tool("read", "pages: {max: 5, end: 404}"), "{}"))
        .asString()
        .startsWith(outcome);
  }

  @Test
  void aPageThatIsCutShortEndsNoListWhateverAStoredToolSays() throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() == 1 ? 200 : 499, "[1]", "Link: </tool?p=2>; rel=next");
    String source = tool("read", "pages: {max: 5, end: 404}").toString();

    assertThat(leader.read(Json.parse(source.replace(":404", ":499")), "{}"))
        .asString()
        .contains("Rejected", "cannot end a list");
  }

  @Test
  void aPageIsSignedAfterItsPause() throws Exception {
    putSecret("KEY", "a-secret-key");
    server.script =
        request -> {
          switch (server.seen.size()) {
            case 1 -> request.reply(200, "[1]", "Link: </tool?page=2>; rel=next");
            case 2 -> request.reply(429, "", "Retry-After: 2");
            default -> request.reply(200, "[2]");
          }
        };

    leader.read(
        tool(
            "read",
            "pages: {max: 5}",
            "aws: {region: a, service: b, access_key_id: KEY, secret_access_key: KEY}"),
        "{}");

    List<Long> times =
        server.seen.stream()
            .map(
                it ->
                    Long.valueOf(
                        String.valueOf(it.headers().get("X-Amz-Date")).replaceAll("\\D", "")))
            .toList();
    assertThat(times.get(2) - times.get(1)).isGreaterThan(1);
  }
}
