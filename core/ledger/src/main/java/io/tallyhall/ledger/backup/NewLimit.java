package io.tallyhall.ledger.backup;

import io.tallyhall.api.LimitSpec;

/** A limit to put before work is billed, unless the backup has one of its name. */
public record NewLimit(String workspace, String name, LimitSpec spec, long size) {}
