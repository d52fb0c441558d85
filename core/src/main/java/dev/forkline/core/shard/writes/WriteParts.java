package dev.forkline.core.shard.writes;

import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import java.util.function.Consumer;

/**
 * The parts of a leader that its writes use.
 *
 * @param checker hears of each move of a write that has a check
 */
public record WriteParts(
    Context context,
    ArgsPortions portions,
    Allowances allowances,
    GateQueue queue,
    ShardMail mail,
    WriteStages stages,
    Consumer<WriteDriver> checker) {}
