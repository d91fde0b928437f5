package io.tallyhall.cli;

import io.tallyhall.bench.BenchCommand;
import io.tallyhall.bench.ChaosCommand;
import io.tallyhall.bench.DemoCommand;
import io.tallyhall.cli.remote.BackupCommands;
import io.tallyhall.cli.remote.BillLogCommand;
import io.tallyhall.cli.remote.ClusterCommands;
import io.tallyhall.cli.remote.CustomerCommand;
import io.tallyhall.cli.remote.ExportCommand;
import io.tallyhall.cli.remote.FeedCommand;
import io.tallyhall.cli.remote.GrantsCommand;
import io.tallyhall.cli.remote.HistoryCommand;
import io.tallyhall.cli.remote.InitCommand;
import io.tallyhall.cli.remote.KeyCommands;
import io.tallyhall.cli.remote.LimitsCommand;
import io.tallyhall.cli.remote.PlansCommand;
import io.tallyhall.cli.remote.RemotePreload;
import io.tallyhall.cli.remote.RestoreCommand;
import io.tallyhall.cli.remote.SubjectsCommand;
import io.tallyhall.cli.remote.TokensCommand;
import io.tallyhall.cli.remote.WebhookCommand;
import io.tallyhall.cli.remote.WorkspaceCommands;
import io.tallyhall.server.runtime.DiskCore;
import io.tallyhall.server.runtime.Preload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.Security;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code tallyhall} command. */
@Command(
    name = "tallyhall",
    description = "Checks, charges and reserves usage against limits, exactly once.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    subcommands = {
      DevCommand.class,
      NodeCommand.class,
      PrepareCommand.class,
      InitCommand.class,
      AdoptCommand.class,
      CredentialsCommand.class,
      LimitsCommand.class,
      PlansCommand.class,
      CustomerCommand.class,
      WorkspaceCommands.Grant.class,
      GrantsCommand.class,
      WorkspaceCommands.Usage.class,
      SubjectsCommand.class,
      KeyCommands.Lookup.class,
      KeyCommands.RecordWork.class,
      KeyCommands.Reserve.class,
      KeyCommands.Commit.class,
      KeyCommands.Report.class,
      KeyCommands.Release.class,
      KeyCommands.Refund.class,
      WorkspaceCommands.Holds.class,
      WorkspaceCommands.Workspaces.class,
      ExportCommand.class,
      FeedCommand.class,
      BillLogCommand.class,
      HistoryCommand.class,
      ClusterCommands.ShowStatus.class,
      ClusterCommands.Nodes.class,
      ClusterCommands.Ranges.class,
      ClusterCommands.Split.class,
      ClusterCommands.Move.class,
      ClusterCommands.Drain.class,
      ClusterCommands.Remove.class,
      ClusterCommands.Vouch.class,
      BackupCommands.TakeBackup.class,
      RestoreCommand.class,
      TokensCommand.class,
      WebhookCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      ChaosCommand.class,
    })
public final class Main {
  static {
    // A node may come back at another IP address behind its name.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  private Main() {}

  public static void main(String[] arguments) {
    String name = arguments.length > 0 ? arguments[0] : "";
    if (name.equals("bench")) {
      // The generator's own delays count as the nodes'.
      DiskCore.avoidFromNowOn();
    }
    if (name.equals("node")) {
      Preload.begin();
    } else if (!name.startsWith("-")) {
      RemotePreload.begin();
    }
    System.exit(commandLineFor(name).execute(arguments));
  }

  /** Reading every other command's options would take longer than most commands do. */
  private static CommandLine commandLineFor(String name) {
    for (Class<?> command : Main.class.getAnnotation(Command.class).subcommands()) {
      if (command.getAnnotation(Command.class).name().equals(name)) {
        return configured(new CommandLine(new Bare()).addSubcommand(command));
      }
    }
    return commandLine();
  }

  /** The command line, with any further subcommands. */
  public static CommandLine commandLine(Class<?>... subcommands) {
    CommandLine line = new CommandLine(new Main());
    for (Class<?> subcommand : subcommands) {
      line.addSubcommand(subcommand);
    }
    return configured(line);
  }

  private static CommandLine configured(CommandLine line) {
    return line
        // A key or a workspace may begin with @.
        .setExpandAtFiles(false)
        .registerConverter(String.class, Main::intact)
        .registerConverter(Path.class, Main::path)
        // An export must not lose letters to the terminal's encoding.
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setParameterExceptionHandler(
            (failure, _) -> {
              CommandLine command = failure.getCommandLine();
              String name = command.getCommandSpec().qualifiedName();
              command
                  .getErr()
                  .printf("%s: %s%nSee `%s --help`.%n", name, failure.getMessage(), name);
              return CommandLine.ExitCode.USAGE;
            })
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  /** Outside a UTF-8 locale the JVM replaces letters, which would name another workspace. */
  private static String intact(String argument) {
    if (argument.indexOf(0xfffd) >= 0) {
      throw new CommandLine.TypeConversionException(
          "it is not UTF-8; try again with LC_ALL=C.UTF-8");
    }
    return argument;
  }

  /** No shell expands the tilde of {@code --data=~/x}, or of a setting in a file. */
  private static Path path(String argument) {
    if (argument.isEmpty() || argument.startsWith("~")) {
      throw new CommandLine.TypeConversionException(
          argument.isEmpty() ? "the path is empty" : "~ is not expanded here; give the full path");
    }
    return Path.of(argument);
  }

  /** Prints one line for an error that the user can correct, and a stack trace for a bug. */
  private static int report(Exception failure, CommandLine command) throws Exception {
    if (!(failure instanceof IOException
        || failure instanceof UncheckedIOException
        || failure instanceof IllegalArgumentException)) {
      throw failure;
    }
    // The message of a file system error is often just the path.
    String message =
        failure instanceof FileSystemException ? failure.toString() : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return failure instanceof IllegalArgumentException
        ? CommandLine.ExitCode.USAGE
        : CommandLine.ExitCode.SOFTWARE;
  }

  /** The same as {@link Main}, with no subcommands. */
  @Command(
      name = "tallyhall",
      mixinStandardHelpOptions = true,
      scope = ScopeType.INHERIT,
      versionProvider = Version.class)
  private static final class Bare {}

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tallyhall " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
