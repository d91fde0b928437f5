package io.tallyhall.cli.billing;

import io.tallyhall.api.InvalidRequestException;
import java.util.Map;
import java.util.function.Supplier;

/** One row's fields, still as text. Reading them may throw {@link InvalidRequestException}. */
record FileEntry(String place, Supplier<Map<String, String>> fields) {}
