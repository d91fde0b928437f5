package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import org.jspecify.annotations.Nullable;

/**
 * What a proxy asks for one request.
 *
 * @param op a charge, or a record of finished work
 * @param requestId null unless the operator has said that the proxy makes one for each request
 */
public record GateCall(
    Op op, String workspace, Party party, Amounts amounts, @Nullable String requestId) {}
