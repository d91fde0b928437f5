package io.tallyhall.cli;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Gives an option that no flag sets its value from the environment, or else from a file. */
final class SettingSources implements CommandLine.IDefaultValueProvider {
  static final String FILE_OPTION = "--config";

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String name = option.longestName().substring("--".length());
    String fromEnvironment = environment(name);
    return fromEnvironment != null || option.longestName().equals(FILE_OPTION)
        ? fromEnvironment
        : file(option.command()).getProperty(name);
  }

  private static @Nullable String environment(String name) {
    return System.getenv("TALLYHALL_" + name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private static Properties file(CommandSpec command) {
    String flag = command.findOption(FILE_OPTION).getValue();
    String path = flag == null ? environment("config") : flag;
    Properties settings = new Properties();
    if (path == null) {
      return settings;
    }
    try (Reader text = Files.newBufferedReader(Path.of(path))) {
      settings.load(text);
    } catch (IOException e) {
      throw new CommandLine.ParameterException(
          command.commandLine(), "cannot read the settings: " + e, e);
    }
    for (String name : settings.stringPropertyNames()) {
      if (!command.optionsMap().containsKey("--" + name)) {
        throw new CommandLine.ParameterException(
            command.commandLine(), path + ": " + name + " is not a setting");
      }
      settings.setProperty(name, settings.getProperty(name).strip());
    }
    return settings;
  }
}
