package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.admission.Door;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.format.ClusterFormat;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.guard.Gate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.sharing.Commons;
import dev.forkline.core.speculation.Planner;

/** What a node gives to all its leaders. */
public record Services(
    Mesh mesh,
    MetadataCopy metadata,
    ClusterFormat format,
    ClusterClock clock,
    WorkerPool workers,
    Catalog catalog,
    Door admission,
    Gate gate,
    Planner planner,
    Commons commons,
    Observer observer) {}
