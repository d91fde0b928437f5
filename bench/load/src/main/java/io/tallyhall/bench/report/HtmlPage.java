package io.tallyhall.bench.report;

import io.tallyhall.bench.json.StrictJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.IOUtils;

/** A report as one page that needs no other file. The page draws itself from the JSON report. */
public final class HtmlPage {
  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final String OWN = "/io/tallyhall/bench/";

  private HtmlPage() {}

  public static String of(Report report) throws IOException {
    // With every < escaped, no name in a workload can end the script that holds it.
    String json = StrictJson.MAPPER.writeValueAsString(report).replace("<", "\\u003c");
    return resource(OWN + "report.html")
        .replace("/*STYLE*/", resource(UPLOT + "uPlot.min.css"))
        .replace("/*SCRIPT*/", resource(UPLOT + "uPlot.iife.min.js") + resource(OWN + "report.js"))
        .replace("/*REPORT*/", json);
  }

  private static String resource(String name) throws IOException {
    return IOUtils.resourceToString(name, StandardCharsets.UTF_8);
  }
}
