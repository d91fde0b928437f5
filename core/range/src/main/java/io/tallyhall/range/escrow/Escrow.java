package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A leader's homes and holders. Only the workspaces at the two ends of a range can need them. */
public final class Escrow {
  private final ProposalPipeline pipeline;
  private final Map<String, Holder> holders = new LinkedHashMap<>();
  private final Map<String, Home> homes = new LinkedHashMap<>();

  /** Takes up any limit change that an earlier leader left half done. */
  public Escrow(ProposalPipeline pipeline) {
    this.pipeline = pipeline;
    Ledger ledger = pipeline.ledger();
    for (Account account : ledger.accounts().sharingHash(ledger.bounds().last())) {
      if (account.isHome() && account.isShared()) {
        home(account);
      }
    }
  }

  public Holder holder(Account account) {
    Holder holder = holders.get(account.name());
    return holder != null ? holder : holder(account.name(), account.slot().firstOfWorkspace());
  }

  public Home home(Account account) {
    return homes.computeIfAbsent(
        account.name(), name -> new Home(pipeline, name, account.holder()));
  }

  public void receive(Position to, byte[] bytes) {
    // The sender repeats its messages, so they are dropped while the log is stalled.
    if (pipeline.isCongested()) {
      return;
    }
    Position home = to.firstOfWorkspace();
    switch (EscrowMessage.decode(bytes)) {
      case EscrowMessage.Notice notice -> {
        // Otherwise it is for the child of a split that this leader has yet to apply.
        if (to.equals(home) || to.equals(pipeline.ledger().bounds().first())) {
          holder(notice.workspace(), home).receive(notice);
        }
      }
      case EscrowMessage.Report report -> {
        Account account = pipeline.ledger().accounts().find(home, report.workspace());
        if (account != null) {
          home(account).receive(report);
        }
      }
    }
  }

  /** True while something waits on a timer. */
  public boolean tick() {
    boolean active = false;
    for (Holder holder : List.copyOf(holders.values())) {
      active |= holder.tick();
    }
    for (Home home : List.copyOf(homes.values())) {
      active |= home.tick();
    }
    return active;
  }

  /** After a split, or the end of the term. */
  public void evictUnowned() {
    holders.values().forEach(Holder::evictUnowned);
    homes.values().forEach(Home::evictUnowned);
  }

  private Holder holder(String workspace, Position home) {
    Holder holder = holders.get(workspace);
    if (holder == null) {
      holder = new Holder(pipeline, workspace, home);
      holders.put(workspace, holder);
    }
    return holder;
  }
}
