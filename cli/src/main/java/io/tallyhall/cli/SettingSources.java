package io.tallyhall.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Gives an option that no flag sets its value from the environment, or else from a file. */
final class SettingSources implements CommandLine.IDefaultValueProvider {
  static final String FILE_OPTION = "--config";

  private static final String PREFIX = "TALLYHALL_";

  /** The launcher's and the other commands', which may share a node's environment. */
  private static final Set<String> OTHER_NAMES =
      Set.of("config", "java-opts", "class-archive", "url", "token", "ca");

  /** What Kubernetes sets for each service, whose name may begin with ours. */
  private static final Pattern OF_A_SERVICE =
      Pattern.compile(".*_(SERVICE_(HOST|PORT\\w*)=.*|PORT_\\d+_[A-Z]+\\w*=.*|PORT=[a-z]+://.*)");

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

  /** Throws {@link IllegalArgumentException} for a variable of ours that nothing reads. */
  static void checkVariables(CommandSpec command, Map<String, String> environment) {
    Set<String> known =
        Stream.concat(names(command).stream(), OTHER_NAMES.stream())
            .map(SettingSources::variable)
            .collect(Collectors.toSet());
    List<String> unknown =
        environment.keySet().stream()
            .filter(
                name -> name.toUpperCase(Locale.ROOT).startsWith(PREFIX) && !known.contains(name))
            .filter(name -> !OF_A_SERVICE.matcher(name + "=" + environment.get(name)).matches())
            .sorted()
            .toList();
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "the environment has %s, which is not a setting"
              .formatted(String.join(" and ", unknown)));
    }
  }

  private static Set<String> names(CommandSpec command) {
    return command.options().stream()
        .filter(SettingSources::isSetting)
        .map(SettingSources::name)
        .collect(Collectors.toSet());
  }

  private static String variable(String name) {
    return PREFIX + name.toUpperCase(Locale.ROOT).replace('-', '_');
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
    String variable = variable(name);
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
      fromFile = SettingsFile.read(Path.of(path), names(command));
    }
    return fromFile;
  }
}
