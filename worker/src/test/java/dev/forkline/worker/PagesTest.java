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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'since': body.next, 'limit': args.?limit.orValue(100)} | Rejected
          {'since': body.?next.orValue(args.?since.orValue(0))}   | Rejected
          {'since': body.next, 'page': args.?page.orValue(1) + 1} | Rejected
          {'at': {'page': args.at.page + 1, 'id': string(body.next)}} | Rejected
          {'page': args.?page.orValue(1) + 1, 'n': body.next > 0 ? 17 : null} | Succeeded
          {'since': body.url.split('=')[1], 'page': args.?page.orValue(1) + 1} | Rejected
          {'since': size(body.url), 'page': args.?page.orValue(1) + 1} | Rejected
          {'since': body.url.split('=')[1], 'n': 17, 'page': args.?page.orValue(1) + 1} | Rejected
          {'first': args.at.page, 'page': args.?page.orValue(5) + 2} | Succeeded
          {'from': args.?from.orValue(0) + body.next}             | Succeeded
          {'at': {'page': args.at.page + 1}}                      | Succeeded
          {'page': args.?page.orValue(1) + 1, 'limit': 100}       | Succeeded
          """)
  void aSecondPageMayBeMissingOnlyIfItsNumberWasCounted(String next, String outcome)
      throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() == 2 ? 404 : 200, "{\"next\":17,\"url\":\"/?since=17\"}");
    Json tool =
        tool(
            "read",
            "pages: {max: 5, next: \"status == 404 ? null : " + next + "\"}",
            "outcome: \"status == 404 ? 'applied' : null\"",
            "output: []");

    assertThat(leader.read(tool, "{\"at\":{\"page\":1}}")).asString().startsWith(outcome);
    assertThat(server.seen).hasSize(outcome.equals("Succeeded") ? 3 : 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'page': args.page + 1, 'snapshot': body.number}                       | Rejected
          {'page': args.page + 1, 'snapshot': body.number, 'limit': 17}          | Rejected
          {'page': args.page + 1, 'snapshot': body.text}                         | Rejected
          {'page': args.page + 1, 'pit': {'ids': [body.text]}}                   | Rejected
          {'page': args.page + 1, 'id': args.?id.orValue(body.text)}             | Rejected
          args.page == 1 ? dyn({'page': 2, body.text: body.text}) : {'page': args.page + 1} | Rejected
          {'page': args.page + 1, 'limit': 100, 'sort': ['asc'], 'more': true}   | Succeeded
          {'page': args.page + 1, 'of': args.q, 'q': args.q, 'part': 0.5}        | Succeeded
          """)
  void aCursorThatStaysTheSameMayExpireOnAnyPage(String next, String outcome) throws Exception {
    server.script =
        request ->
            request.reply(server.seen.size() == 4 ? 404 : 200, "{\"number\":17,\"text\":\"a\"}");
    Json tool =
        tool(
            "read",
            "pages: {max: 5, next: \"status == 404 ? null : " + next + "\"}",
            "outcome: \"status == 404 ? 'applied' : null\"",
            "output: []");

    assertThat(leader.read(tool, "{\"page\":1,\"q\":\"x\"}")).asString().startsWith(outcome);
    assertThat(server.seen).hasSize(outcome.equals("Succeeded") ? 5 : 4);
  }

  @Test
  void soMayOneThatEqualsANumberInNext() throws Exception {
    server.script =
        request ->
            request.reply(
                server.seen.size() < 3 ? 200 : 404, server.seen.size() < 2 ? "{\"id\":1}" : "{}");
    String next = "{'id': has(body.id) ? body.id : args.id, 'page': args.page + 1}";
    Json tool =
        tool(
            "read",
            "pages: {max: 5, next: \"status == 404 ? null : " + next + "\"}",
            "outcome: \"status == 404 ? 'applied' : null\"",
            "output: []");

    assertThat(leader.read(tool, "{\"page\":1}")).isInstanceOf(Outcome.Rejected.class);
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

  @Test
  void anIdIsACursorThoughTheFirstPageWouldStartANewSearch() throws Exception {
    server.script = request -> request.reply(server.seen.size() == 2 ? 404 : 200, "{\"id\":1}");
    Json tool = countedBy("{'page': args.page + 1, 'id': args.?id.orValue(body.id)}");

    assertThat(leader.read(tool, "{\"page\":1}")).isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource({"200, Succeeded", "410, Rejected", "503, Unknown"})
  void theEndOfACountHoldsOnlyIfTheLastPageIsStillThere(int status, String outcome)
      throws Exception {
    List<Integer> statuses = List.of(200, 200, 404, status);
    server.script = request -> request.reply(statuses.get(server.seen.size() - 1), "{}");

    assertThat(leader.read(countedBy("{'page': args.page + 1}"), "{\"page\":1,\"id\":7}"))
        .asString()
        .startsWith(outcome);
    assertThat(server.seen).hasSize(4);
    assertThat(server.seen.getLast().body()).isEqualTo(server.seen.get(1).body());
  }

  @Test
  void pagesThatAreCountedMayEndWithA404() throws Exception {
    server.script = request -> request.reply(request.body().contains("3") ? 404 : 200, "[1]");
    Json counted =
        tool(
            "read",
            "pages: {max: 5, next: {page: '${{ status == 404 ? null : args.page + 1 }}'}}",
            "outcome: \"status == 404 ? 'applied' : null\"",
            "output: 'status == 404 ? [] : body'");

    assertThat(leader.read(counted, "{\"page\":1}")).isEqualTo(success("[1,1]"));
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
}
