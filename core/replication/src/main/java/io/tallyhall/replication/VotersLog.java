package io.tallyhall.replication;

import java.util.List;

/**
 * All that one voter has of a range's log, at one instant. Each command that was committed earlier
 * is in one of any {@code majority} of these that have the same {@code roster}.
 *
 * @param roster stands for the range, its membership and the lives of its voters
 * @param unapplied the commands after the machine's state, committed or not
 */
public record VotersLog(long roster, int majority, StateMachine machine, List<byte[]> unapplied) {}
