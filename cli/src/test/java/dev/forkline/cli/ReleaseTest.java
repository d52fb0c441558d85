package dev.forkline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a new user does, through the scripts in bin. */
@Tag("long")
@Timeout(900)
class ReleaseTest {
  @TempDir Path temporary;

  @Test
  void cloneBuildsAnArchiveWhoseNodesAndExamplesRunFromAnywhere() throws Exception {
    String script =
        """
        git clone -q "$1" "a clone"
        mkdir "an install" links
        tar -xzf "$("a clone/bin/release")" -C "an install" --strip-components=1
        rm -rf "a clone"
        ln -s "../an install/bin/forkline" links/forkline
        export PATH=$PWD/links:$PATH FORKLINE_ADDRESS=https://127.0.0.1:$2
        export FORKLINE_TOKEN=only-for-this-test FORKLINE_CA=$PWD/certs/ca.pem

        forkline certs c0
        cat >c0.yaml <<END
        {id: c0, role: coordinator, data: c0, shards: 2, replicas: 1, token: $FORKLINE_TOKEN,
         api: "127.0.0.1:$2", listen: "127.0.0.1:$(($2 + 1))",
         tls: {ca: certs/ca.pem, cert: certs/c0.pem, key: certs/c0.key}}
        END
        forkline init c0.yaml
        forkline node c0.yaml >c0.log 2>&1 &
        trap "kill $!; wait" EXIT

        echo '{kind: runbook, name: nap, steps: [{id: a, wait: 1ms}], output: "${{ input.x }}"}' |
          forkline apply - --retry-for 2m
        ps -o args= -ww -p $!
        grep -q 'an install/lib/aot/coordinator' /proc/$!/maps && echo "It has its cache."
        forkline run nap x=grüße
        "an install/examples/clients/run.sh" by-curl '{"runbook": "nap", "input": {"x": 1}}'
        "an install/examples/clients/run.py" by-curl nap '{"x": 1}'
        echo '{kind: runbook, name: sad, steps: [{id: a, wait: 1s}, {id: b, end: failed, reason: x}]}' |
          forkline apply -
        export FORKLINE_ADDRESS=https://127.0.0.1:1,$FORKLINE_ADDRESS
        "an install/examples/clients/run.sh" sad-1 '{"runbook": "sad"}' || echo "run.sh exits $?"
        "an install/examples/clients/run.py" sad-2 sad || echo "run.py exits $?"
        """;
    Path output = temporary.resolve("output");
    var builder =
        new ProcessBuilder(
                "bash",
                "-eu",
                Files.writeString(temporary.resolve("script"), script).toString(),
                Path.of("..").toRealPath().toString(),
                "" + FreePorts.inARow(3))
            .directory(temporary.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().put("LC_ALL", "C");

    int exit = builder.start().waitFor();

    assertThat(Files.readString(output))
        .contains("CoordinatorMain", "\"grüße\"", "event: end", "completed 1")
        .contains("run.sh exits 3", "run.py exits 3", "It has its cache.");
    assertThat(exit).isZero();
  }
}
