/**
 * One Raft group without I/O, clocks or threads. It knows nothing of what it replicates.
 *
 * <p>A host drives {@link io.tallyhall.raft.Raft} and serves it through {@link
 * io.tallyhall.raft.RaftHost}. Inside, {@code RaftReplica} hands each input to the part it
 * concerns: {@code LeaderState}, {@code FollowerState}, {@code Election} or {@code
 * RestartRecovery}. They share the {@code RaftLog}, and {@code Durability}, which lets no promise
 * leave before it is synced.
 *
 * <p>Beyond textbook Raft, any restart may have brought back an old copy of the disk; {@code
 * RestartRecovery} makes that harmless for a minority of replicas.
 */
@NullMarked
package io.tallyhall.raft;

import org.jspecify.annotations.NullMarked;
