package dev.forkline.transport.certs;

import java.nio.file.Path;

/** PEM files for mutual TLS: the cluster's authority, and this node's certificate and key. */
public record TlsFiles(Path ca, Path cert, Path key) {}
