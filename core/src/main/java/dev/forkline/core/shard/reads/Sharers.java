package dev.forkline.core.shard.reads;

import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.sharing.CallSearch;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.sharing.SharedReads;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** All that one leader has in its node's {@link SharedReads}, and the way to each for news. */
public final class Sharers {
  /** One search, until it is ended. */
  record Search(long number, CallSearch seeker, Runnable onNews) {}

  final Set<SharedAttempt> offerings = new LinkedHashSet<>();

  private final Context context;
  private final Map<Long, Search> searches = new LinkedHashMap<>();
  private long numbers;

  public Sharers(Context context) {
    this.context = context;
  }

  Search begin(
      SharedReads sharedReads, SharedQuery query, Requirement requirement, Runnable onNews) {
    long number = numbers++;
    Runnable post = () -> context.node.post().accept(new Event.SharingChanged(number));
    var search = new Search(number, new CallSearch(sharedReads, query, requirement, post), onNews);
    searches.put(number, search);
    return search;
  }

  public void onChanged(long number) {
    Search search = searches.get(number);
    if (search != null) {
      search.onNews().run();
    }
  }

  void end(Search search) {
    if (searches.remove(search.number()) != null) {
      search.seeker().leave(context.now());
    }
  }

  /** Its calls' replies will go to its successor, so those who wait for them must look again. */
  public void closeAll() {
    List.copyOf(searches.values()).forEach(this::end);
    List.copyOf(offerings).forEach(SharedAttempt::withdraw);
  }
}
