package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one field of a reply is drawn.
 *
 * @param values what it can be; a pair of integers stands for any integer in that range
 * @param names instead of {@code values}: this many names that start with {@code prefix}
 * @param unique instead of {@code values}: the prefix of a value that no other call gets
 * @param odds of the usual value, the second and so on; what is left goes to all values alike
 * @param by the argument that decides which values are the likely ones
 * @param ranked whether {@code values} is in order of likelihood, instead of being shuffled
 * @param after what replaces this field once the workflow has made a write
 */
public record Field(
    List<Object> values,
    int names,
    @Nullable String prefix,
    @Nullable String unique,
    List<Double> odds,
    @Nullable String by,
    boolean ranked,
    boolean drifts,
    @Nullable After after) {

  public record After(String write, Field then) {}

  public Field {
    if (values == null) {
      values = IntStream.range(0, names).<Object>mapToObj(i -> prefix + i).toList();
    }
    odds = odds == null ? List.of() : odds;
    require(unique != null || !values.isEmpty(), "a field needs values, names or unique");
    require(
        odds.stream().mapToDouble(each -> each).sum() < 1.000_001, "odds add up to more than 1");
  }
}
