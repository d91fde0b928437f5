package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import io.tallyhall.cluster.directory.DirectoryProtocol.Proposal;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.replication.ChangeTickets;

/** Orders an operator's changes at the directory's leader, so that a late copy undoes nothing. */
public final class ChangeOrder {
  /**
   * {@code slackMillis} is what the leader's slow links add to a change, which few nodes measure.
   */
  public record Ticket(long number, long slackMillis) {}

  public record Ticketed(long ticket, Proposal proposal) {}

  public static final RpcMethod<RpcMethod.Nothing, Ticket> TAKE_TICKET =
      new RpcMethod<>("directory.ticket", RpcMethod.Nothing.class, Ticket.class);

  public static final RpcMethod<Ticketed, Outcome> CHANGE =
      new RpcMethod<>("directory.ticketed", Ticketed.class, Outcome.class);

  public static final Outcome OVERTAKEN =
      new Outcome("a later change, or a new leader of the directory, came first", 0);

  private ChangeTickets tickets = new ChangeTickets(0);
  private long term;
  private long termBegan;

  /** No ticket outlasts its term, which has one leader and so a run of numbers of its own. */
  void inTerm(long current) {
    if (current != term) {
      term = current;
      tickets = new ChangeTickets(current << 34);
      termBegan = tickets.next();
    }
  }

  Ticket next(long slackMillis) {
    return new Ticket(tickets.next(), slackMillis);
  }

  /** Operators name nodes, so a change with an earlier ticket may have meant a namesake. */
  void registered(long node) {
    tickets.use(node, 0, termBegan);
  }

  /** Whether the change may be logged next. */
  boolean admits(Ticketed change) {
    long subject =
        switch (change.proposal().change()) {
          case DirectoryCommand.SetSetting set -> set.key().hashCode();
          case DirectoryCommand.SetDraining drain -> drain.node();
          case DirectoryCommand.Remove remove -> remove.node();
          default -> 0;
        };
    return tickets.use(subject, change.ticket(), termBegan);
  }
}
