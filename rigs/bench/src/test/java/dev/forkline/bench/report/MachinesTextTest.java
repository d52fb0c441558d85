package dev.forkline.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachinesTextTest {
  @Test
  void aMachinesCoresAreDividedOverTheMeasuredTimeAlone(@TempDir Path dir) throws IOException {
    var record = dir.resolve("m.counters");
    Files.writeString(
        record,
        """
        {'at':0,'cores':10,'cpu':{},'traffic':{},'threads':{}}
        {'at':10,'cores':10,'cpu':{'idle':100},'traffic':{},'threads':{}}
        {'at':20,'cores':10,'cpu':{'idle':140,'steal':7,'iowait':1},'traffic':{'bytes':5e7},'threads':{\
        'coordinators/net':{'user':20,'kernel':10,'queued':3},\
        'coordinators/group':{'user':5,'kernel':4,'queued':0},\
        'rig/main':{'user':8,'kernel':0,'queued':0}}}
        {'at':25,'cor\
        """
            .replace('\'', '"'));

    assertThat(MachinesText.of(List.of(record), 11, 21, 1_000).replaceAll(" +", " "))
        .contains("\nm 25 10 5 8 5 7 40 3 40 0 0 0\n", "\nall nodes 3.90 3900 1400 300\n");
  }
}
