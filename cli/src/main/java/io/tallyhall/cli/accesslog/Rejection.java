package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Something that could not be billed, for a person to look at.
 *
 * @param line null if it is about the rest of a file
 * @param key null if the line was never sent
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Rejection(
    String why, String file, long offset, @Nullable String line, @Nullable String key) {}
