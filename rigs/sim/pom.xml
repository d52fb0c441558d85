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
    <relativePath>../../pom.xml</relativePath>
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
    <dependency>
      <groupId>dev.forkline</groupId>
      <artifactId>forkline-testkit</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Run by bin/check-mutants. The core's own tests and the simulator both judge each mutant. -->
    <profile>
      <id>mutants</id>
      <properties>
        <mutants.classes>dev.forkline.core.shard.*,dev.forkline.core.worker.*</mutants.classes>
        <mutants.threads>4</mutants.threads>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>org.pitest</groupId>
            <artifactId>pitest-maven</artifactId>
            <version>1.30.2</version>
            <dependencies>
              <dependency>
                <groupId>org.pitest</groupId>
                <artifactId>pitest-junit5-plugin</artifactId>
                <version>1.2.3</version>
              </dependency>
            </dependencies>
            <executions>
              <execution>
                <phase>process-test-classes</phase>
                <goals>
                  <goal>mutationCoverage</goal>
                </goals>
              </execution>
            </executions>
            <configuration>
              <crossModule>true</crossModule>
              <additionalClasspathElements>${project.basedir}/../core/target/test-classes</additionalClasspathElements>
              <targetClasses>${mutants.classes}</targetClasses>
              <targetTests>dev.forkline.core.shard.*Test,dev.forkline.core.worker.*Test,dev.forkline.sim.SimulationTest</targetTests>
              <excludedGroups>long</excludedGroups>
              <threads>${mutants.threads}</threads>
              <timeoutConstant>40000</timeoutConstant>
              <jvmArgs>-Xmx1g,-XX:+UseSerialGC,-XX:ActiveProcessorCount=1</jvmArgs>
              <outputFormats>HTML,XML</outputFormats>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
