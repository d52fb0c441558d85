package dev.forkline.runbook.tool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Fixtures;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an older version of a runbook takes from a tool's old definition, and from its new one. */
class RequestShapeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          url: 'http://a/x', timeout: 1s | url: 'http://b/y', max_rate: 2 | url: 'http://b/x', max_rate: 2
          url: 'http://a', max_rate: 5, max_rate_per: room | url: 'http://a', timeout: 1s | url: 'http://a', timeout: 1s, max_rate: 5, max_rate_per: room
          url: 'http://a/x', output: body.a | url: 'http://b/y', output: body.b | url: 'http://b/x', output: body.a
          url: 'http://a', query: {s: Failed} | url: 'http://a', query: {s: '${{ args.?s }}'}, timeout: 2s | url: 'http://a', query: {s: Failed}, timeout: 2s
          url: 'http://a/shop/pods?s=1' | url: 'https://b:8', path: '/${{ args.ns }}/pods' | url: 'https://b:8/shop/pods?s=1'
          url: 'http://a', headers: {X-Tenant: shop, X-Key: '${{ secrets.A }}'} | url: 'http://a', headers: {X-Tenant: '${{ args.?t }}', Authorization: new} | url: 'http://a', headers: {X-Tenant: shop, Authorization: new}
          url: 'http://a', affects: [status] | url: 'http://a', affects: [health] | url: 'http://a'
          url: 'http://a', never_guess: {args: [a]} | url: 'http://a', never_guess: {args: [b]} | url: 'http://a', never_guess: {args: [b, a]}
          url: 'http://a', mcp: {tool: stop} | url: 'http://a', mcp: {tool: kill} | url: 'http://a', mcp: {tool: stop}
          url: 'http://a', affects: [x] | url: 'http://a', body: {k: '${{ idempotency_key }}'}, deduplicates: 1h, not_applied: [429, 503], affects: [y] | url: 'http://a', not_applied: [429]
          url: 'http://a', path: /a, deduplicates: 1h | url: 'http://a', deduplicates: 1m | url: 'http://a', path: /a, deduplicates: 1m
          url: 'http://a', path: /a, never_guess: {args: [a], output: true} | url: 'http://a', never_guess: {args: [b]} | url: 'http://a', path: /a, never_guess: {args: [b, a], output: true}
          """)
  void theRequestIsOldAndTheRestIsCurrent(String older, String current, String expected) {
    Tool kept = RequestShape.keep(write(older), write(current));

    assertThat(kept.source()).isEqualTo(write(expected).source());
    assertThat(RequestShape.keep(kept, write(current))).isEqualTo(kept);
  }

  @ParameterizedTest
  @CsvSource({
    "'fresh_for: 5s', 'fresh_for: 1h, share_for: 1m', 'fresh_for: 5s'",
    "'share_for: 1s', 'fresh_for: 2s, share_for: 1m', 'fresh_for: 2s, share_for: 1s'"
  })
  void aReadIsAsFreshAsEitherDefinitionAsks(String older, String current, String expected) {
    assertThat(RequestShape.keep(read(older), read(current))).isEqualTo(read(expected));
  }

  private static Tool read(String fields) {
    return Tool.of(
        Fixtures.stored("{kind: tool, name: t, effect: read, url: 'http://a', " + fields + "}"));
  }

  private static Tool write(String fields) {
    return Tool.of(Fixtures.stored("{kind: tool, name: t, effect: write, " + fields + "}"));
  }
}
