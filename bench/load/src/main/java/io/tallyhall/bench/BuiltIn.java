package io.tallyhall.bench;

import io.tallyhall.bench.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.IOUtils;

/** The workloads that commands bring with them. */
final class BuiltIn {
  private BuiltIn() {}

  static Workload workload(String name) throws IOException {
    return Workload.parse(
        IOUtils.resourceToString("/io/tallyhall/bench/" + name + ".json", StandardCharsets.UTF_8));
  }
}
