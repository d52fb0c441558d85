package dev.forkline.core.shard.writes;

import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;

/** The parts of a leader that its writes use. */
public record WriteParts(
    Context context,
    ArgsPortions portions,
    Allowances allowances,
    GateQueue queue,
    ShardMail mail,
    WriteStages stages) {}
