<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.forkline</groupId>
    <artifactId>forkline</artifactId>
<<<<<<< HEAD
    <version>0.4.0</version>
||||||| 60528240 (Set the unreleased features and speed work aside)
    <version>0.2.0</version>
=======
    <version>0.3.0</version>
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
  </parent>
  <artifactId>forkline-testkit</artifactId>
  <description>What the tests of several modules share.</description>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
  </dependencies>
</project>
