package io.tallyhall.bench.cluster;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One reading of a node's {@code /metrics}. */
public record NodeMetrics(String node, String text) {
  public double cpuSeconds() throws IOException {
    return value("process_cpu_seconds_total");
  }

  public double wallMs() throws IOException {
    return value("tallyhall_machine_time_seconds") * 1e3;
  }

  /**
   * By kind of thread.
   *
   * @param state {@code running} or {@code waiting}
   */
  public Map<String, Double> threadSeconds(String state) {
    Map<String, Double> seconds = new TreeMap<>();
    Pattern.compile("(?m)^tallyhall_thread_" + state + "_seconds_total\\{thread=\"(.*)\"} (\\S+)")
        .matcher(text)
        .results()
        .forEach(line -> seconds.put(line.group(1), Double.parseDouble(line.group(2))));
    return seconds;
  }

  private double value(String name) throws IOException {
    Matcher line = Pattern.compile("(?m)^" + name + " (\\S+)").matcher(text);
    if (!line.find()) {
      throw new IOException(node + " does not report " + name);
    }
    return Double.parseDouble(line.group(1));
  }
}
