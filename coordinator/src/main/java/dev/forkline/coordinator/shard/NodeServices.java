package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.admission.AdmissionController;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.format.ClusterFormat;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.speculation.Planner;

/** What a node gives to all its leaders. */
public record NodeServices(
    Mesh mesh,
    MetadataCopy metadata,
    ClusterFormat format,
    ClusterClock clock,
    WorkerPool workers,
    Catalog catalog,
    AdmissionController admission,
    CallGate gate,
    Planner planner,
    SharedReads sharedReads,
    Observer observer,
    String publicUrl) {}
