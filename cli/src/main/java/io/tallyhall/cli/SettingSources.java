package io.tallyhall.cli;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Gives an option that no flag sets its value from the environment, or else from a file. */
final class SettingSources implements CommandLine.IDefaultValueProvider {
  static final String FILE_OPTION = "--config";

  /** Read once, because the file may be a pipe. */
  private @Nullable Map<String, String> fromFile;

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || !isSetting(option)) {
      return null;
    }
    try {
      String value = environment(name(option));
      if (value == null) {
        value = file(option.command()).get(name(option));
      }
      return value == null ? null : asFlagValue(option, value);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(option.command().commandLine(), e.getMessage(), e);
    }
  }

  private static boolean isSetting(OptionSpec option) {
    return !option.usageHelp()
        && !option.versionHelp()
        && !option.longestName().equals(FILE_OPTION);
  }

  private static String name(OptionSpec option) {
    return option.longestName().substring("--".length());
  }

  /** Respells what people write in settings as the option's converter expects it. */
  private static String asFlagValue(OptionSpec option, String value) {
    if (option.typeInfo().isBoolean()) {
      return switch (value.toLowerCase(Locale.ROOT)) {
        case "on", "yes", "true", "1" -> "true";
        case "off", "no", "false", "0" -> "false";
        default -> throw new IllegalArgumentException(name(option) + " must be on or off");
      };
    }
    if (option.isMultiValue()) {
      return value.replaceAll("[\\h,]+", ",");
    }
    boolean whole = option.type() == int.class || option.type() == Integer.class;
    return whole && value.matches("[1-9]\\d{0,2}([,_\\h]\\d{3})+")
        ? value.replaceAll("\\D", "")
        : value;
  }

  /** Environment files, such as Docker's, pass quotes and comments on as part of the value. */
  private static @Nullable String environment(String name) {
    String variable = "TALLYHALL_" + name.toUpperCase(Locale.ROOT).replace('-', '_');
    String value = System.getenv(variable);
    return value == null ? null : SettingsFile.value(variable, name.equals("data"), value);
  }

  private Map<String, String> file(CommandSpec command) {
    if (fromFile == null) {
      String flag = command.findOption(FILE_OPTION).getValue();
      String path = flag == null ? environment("config") : flag;
      if (path == null) {
        return Map.of();
      }
      Set<String> names =
          command.options().stream()
              .filter(SettingSources::isSetting)
              .map(SettingSources::name)
              .collect(Collectors.toSet());
      fromFile = SettingsFile.read(Path.of(path), names);
    }
    return fromFile;
  }
}
