package dev.forkline.core.shard.reads;

import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.term.Context;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Every {@link StepRoom} of one leader, and the way to each for the room that it is granted. */
public final class StepRooms {
  private final Context context;
  private final ReadRoom room;
  private final Map<Long, StepRoom> open = new LinkedHashMap<>();

  public StepRooms(Context context) {
    this.context = context;
    room = context.node.workers().readRoom();
  }

  StepRoom open(ReadRoom.StepName name, String tool, Runnable wake) {
    long ticket = context.nextTicket();
    Runnable onGrant = () -> context.node.post().accept(new Event.Admitted(ticket));
    var step = new StepRoom(room, name, tool, onGrant, wake, () -> open.remove(ticket));
    open.put(ticket, step);
    return step;
  }

  public void admitted(long ticket) {
    StepRoom step = open.get(ticket);
    if (step != null) {
      step.onGrown();
    }
  }

  public void closeAll() {
    List.copyOf(open.values()).forEach(StepRoom::close);
  }
}
