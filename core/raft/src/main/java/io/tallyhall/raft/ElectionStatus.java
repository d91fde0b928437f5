package io.tallyhall.raft;

import java.util.List;

/**
 * How the other voters have lately answered a replica that has no leader.
 *
 * @param refusing they follow a leader, have a more recent log, or are recovering
 */
public record ElectionStatus(List<Long> silent, List<Long> refusing, List<Long> granting) {}
