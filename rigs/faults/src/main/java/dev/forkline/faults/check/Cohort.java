package dev.forkline.faults.check;

import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Entry;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Tool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The workflows of one file of the record. Only they can share keys. */
final class Cohort {
  private final Map<String, History> histories = new TreeMap<>();
  private final Map<String, List<Exchange>> resolves = new HashMap<>();
  private final Map<String, List<Exchange>> forewarnings;
  private final Map<String, List<Call>> calls;
  private final List<Call> callsOfSharedTool;

  Cohort(List<Entry> entries, Verdict verdict) {
    forewarnings =
        only(Exchange.class, entries)
            .filter(Cohort::isForewarning)
            .collect(Collectors.groupingBy(Exchange::workflow));
    calls =
        only(Call.class, entries)
            .sorted(Comparator.comparingLong(Call::arrived))
            .collect(Collectors.groupingBy(Call::workflow));
    callsOfSharedTool =
        only(Call.class, entries)
            .filter(call -> List.of(Tool.GAUGE.id(), Tool.PULSE.id()).contains(call.tool()))
            .toList();
    var exchanges =
        only(Exchange.class, entries)
            .filter(exchange -> !isForewarning(exchange))
            .sorted(Comparator.comparingLong(Exchange::answered))
            .collect(Collectors.groupingBy(Exchange::workflow));
    exchanges.forEach(
        (id, own) -> {
          var submission =
              exchanges.getOrDefault(WorkflowIds.original(id), List.of()).stream()
                  .filter(exchange -> exchange.ask() == Ask.SUBMIT)
                  .findFirst();
          submission.ifPresent(
              submit ->
                  histories.put(
                      id,
                      new History(
                          id, submit.request(), own, calls.getOrDefault(id, List.of()), verdict)));
        });
    calls.forEach(
        (id, own) ->
            verdict.check(
                Rule.SERIAL_STEPS,
                histories.containsKey(id) || forewarnings.containsKey(id),
                () -> "Nobody submitted the workflow of " + own.getFirst()));
    only(Exchange.class, entries)
        .filter(exchange -> exchange.ask() == Ask.RESOLVE && exchange.mayHaveActed())
        .forEach(
            resolve ->
                resolves
                    .computeIfAbsent(
                        resolve.request().path("sender").asText(), _ -> new ArrayList<>())
                    .add(resolve));
  }

  Collection<History> histories() {
    return histories.values();
  }

  Optional<History> history(String id) {
    return Optional.ofNullable(histories.get(id));
  }

  private static boolean isForewarning(Exchange exchange) {
    return exchange.ask() == Ask.PREPARE || exchange.ask() == Ask.PEEK;
  }

  /** The ids that were prepared, whether or not they were then submitted. */
  Set<String> preparedIds() {
    return forewarnings.keySet();
  }

  /** The requests about an id from before its submission. They are no part of its history. */
  List<Exchange> forewarnings(String id) {
    return forewarnings.getOrDefault(id, List.of());
  }

  List<Call> calls(String id) {
    return calls.getOrDefault(id, List.of());
  }

  List<Call> callsOfSharedTool() {
    return callsOfSharedTool;
  }

  List<Call> calls(String id, String step) {
    return history(id).map(history -> history.calls(step)).orElse(List.of());
  }

  /** The resolves of a write that may have been accepted, from any workflow that shares it. */
  List<Exchange> resolves(String sender, String step, String outcome) {
    return resolves.getOrDefault(sender, List.of()).stream()
        .filter(
            resolve ->
                resolve.request().path("step").asText().equals(step)
                    && resolve.request().path("outcome").asText().equals(outcome))
        .toList();
  }

  static <T> Stream<T> only(Class<T> type, List<Entry> entries) {
    return entries.stream().filter(type::isInstance).map(type::cast);
  }
}
