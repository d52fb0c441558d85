package dev.forkline.bench.workload;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A random draw that depends only on what was mixed into it. A tool and the oracle can therefore
 * agree on a reply in different processes, whatever order the calls come in.
 */
public record Draw(long bits) {
  /** Mixes in a JSON value. The order of an object's keys does not matter; types do. */
  public Draw and(@Nullable Object value) {
    return new Draw(mix(mix(bits) + hash(value)));
  }

  public static long hash(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> hashText(text);
      case Map<?, ?> object -> hashObject(object);
      case List<?> items -> hashList(items);
      case Long number -> mix(number);
      case Integer number -> mix(number);
      default -> ~hashText(value.toString());
    };
  }

  /** Uniform in [0, 1). */
  public double fraction() {
    return (bits >>> 11) * 0x1p-53;
  }

  public int below(int bound) {
    return (int) (fraction() * bound);
  }

  /** 0 with the first of these odds, 1 with the second, and so on; their count with the rest. */
  int rank(double... odds) {
    double point = fraction();
    int rank = 0;
    for (; rank < odds.length && point >= odds[rank]; rank++) {
      point -= odds[rank];
    }
    return rank;
  }

  /** Up to 16 hexadecimal digits. */
  public String hex(int digits) {
    return HexFormat.of().toHexDigits(bits, digits);
  }

  /** With a mean of 1. */
  double exponential() {
    return -Math.log(1 - fraction());
  }

  /** Log-uniform: most are small, and a few are large. */
  int size(int least, int most) {
    return (int) (least * Math.pow((double) most / least, fraction()));
  }

  /** Standard normal, by the Box-Muller transform. */
  double normal() {
    return Math.sqrt(-2 * Math.log(1 - fraction())) * Math.cos(2 * Math.PI * and(1).fraction());
  }

  private static long hashText(String text) {
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
    }
    return hash;
  }

  private static long hashObject(Map<?, ?> object) {
    long hash = 1;
    for (var entry : object.entrySet()) {
      hash += mix(mix(hash(entry.getKey())) + hash(entry.getValue()));
    }
    return hash;
  }

  private static long hashList(List<?> items) {
    long hash = 2;
    for (var item : items) {
      hash = mix(hash + hash(item));
    }
    return hash;
  }

  // The SplitMix64 finalizer.
  private static long mix(long value) {
    long z = value + 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
