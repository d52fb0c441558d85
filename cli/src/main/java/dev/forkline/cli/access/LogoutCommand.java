package dev.forkline.cli.access;

import dev.forkline.cli.remote.ConnectionOptions;
import dev.forkline.cli.remote.SavedLogins;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "logout",
    description = "Delete this machine's copy of a sign-in.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class LogoutCommand implements Callable<Integer> {
  @Mixin Terminal terminal;

  @ArgGroup(validate = false, heading = "%nConnection:%n")
  ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    terminal.line(
        SavedLogins.forget(connection.nodes()) ? "Signed out." : "You were not signed in there.");
    return Exit.OK;
  }
}
