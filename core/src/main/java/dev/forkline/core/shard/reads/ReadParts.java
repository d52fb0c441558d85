package dev.forkline.core.shard.reads;

import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.TenantScheduler;

/** The parts of a leader that its reads use. */
public record ReadParts(
    Context context,
    TenantScheduler scheduler,
    ArgsPortions portions,
    Allowances allowances,
    GateQueue queue,
    OpenReadAttempts attempts,
    StepRooms rooms,
    Sharers sharers) {}
