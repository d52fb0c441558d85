package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker.Term;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest term that a worker has heard from, for each shard. */
final class Leaders {
  private final Map<Integer, Long> terms = new TreeMap<>();

  /** Returns false if a higher term has been seen. */
  boolean heard(int shard, long term) {
    return terms.merge(shard, term, Math::max) == term;
  }

  void forget() {
    terms.clear();
  }

  List<Term> terms() {
    return terms.entrySet().stream().map(each -> new Term(each.getKey(), each.getValue())).toList();
  }
}
