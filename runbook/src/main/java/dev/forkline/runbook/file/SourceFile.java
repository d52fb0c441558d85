package dev.forkline.runbook.file;

/** A file's bytes, and the name that messages call it by. */
public record SourceFile(String name, byte[] bytes) {}
