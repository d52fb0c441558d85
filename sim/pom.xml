<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.forkline</groupId>
    <artifactId>forkline</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>forkline-sim</artifactId>
  <description>The deterministic simulator.</description>

  <dependencies>
    <dependency>
      <groupId>dev.forkline</groupId>
      <artifactId>forkline-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.forkline</groupId>
      <artifactId>forkline-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
