package dev.forkline.worker.secret;

import static dev.forkline.runbook.json.Masks.MIN_SECRET_CHARS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One way in which a tool may echo a secret.
 *
 * @param anchor the start of its longest run of ASCII letters and digits, which hardly any escaping
 *     changes
 */
record SecretEcho(String text, String anchor) {
  private static final int MAX_ANCHOR_CHARS = 16;
  private static final LoadingCache<String, List<SecretEcho>> OF_SECRETS =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(256 << 10)
          .<String, List<SecretEcho>>weigher((secret, _) -> 64 + secret.length())
          .build(CacheLoader.from(SecretEcho::spell));

  static SecretEcho of(String text) {
    String run =
        Stream.of(text.split("\\P{Alnum}+")).max(Comparator.comparing(String::length)).orElse("");
    return new SecretEcho(text, run.substring(0, Math.min(run.length(), MAX_ANCHOR_CHARS)));
  }

  /** A tool may echo a secret as it got it: in a URL, in JSON inside JSON, or in Basic auth. */
  static List<SecretEcho> allOf(String secret) {
    return OF_SECRETS.getUnchecked(secret);
  }

  private static List<SecretEcho> spell(String secret) {
    String inUrl = URLEncoder.encode(secret, UTF_8);
    String quoted = TextNode.valueOf(secret).toString();
    var all = new ArrayList<>(List.of(secret, inUrl, quoted.substring(1, quoted.length() - 1)));
    if (secret.length() < MIN_SECRET_CHARS) {
      all.add(Base64.getEncoder().encodeToString(secret.getBytes(UTF_8)));
      all.add(quoted);
    }
    addInBase64(secret, all);
    addInBase64(inUrl, all); // As OAuth's Basic auth has it.
    return all.stream().distinct().map(SecretEcho::of).toList();
  }

  /** Base 64 spells a text in one of three ways, according to what comes before it. */
  private static void addInBase64(String value, List<String> all) {
    byte[] bytes = value.getBytes(UTF_8);
    for (int skip = 0; skip < 3 && bytes.length - skip >= MIN_SECRET_CHARS; skip++) {
      int end = bytes.length - (bytes.length - skip) % 3;
      byte[] part = Arrays.copyOfRange(bytes, skip, end);
      all.add(Base64.getEncoder().encodeToString(part));
      all.add(Base64.getUrlEncoder().encodeToString(part));
    }
  }
}
