package io.tallyhall.range.reference;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A workspace's limits, and what PUTs, plans, anchors and deletions do to them. */
final class Limits {
  final Map<String, PlainWallet> wallets = new TreeMap<>();
  private final Map<String, Subject> subjects = new TreeMap<>();

  /** In the order in which they were last put. */
  private final List<Limit> all = new ArrayList<>();

  private List<Terms> plan = List.of();
  private @Nullable Long anchorMs;
  boolean isDeleted;
  boolean isSplit;
  final DueAlerts alerts = new DueAlerts();

  Limits() {
    Histories.SUBJECTS.forEach(name -> subjects.put(name, new Subject()));
  }

  List<Limit> live() {
    return all.stream().filter(limit -> limit.isLive).toList();
  }

  @Nullable Limit named(String name) {
    return latest(limit -> limit.isLive && limit.terms.name().equals(name));
  }

  PlainWallet wallet(String name) {
    return wallets.computeIfAbsent(name, _ -> new PlainWallet());
  }

  /** Where new work counts. */
  List<Tally> tallies(@Nullable String subject, long nowMs) {
    return live().stream()
        .map(
            limit ->
                limit.terms.perSubject()
                    ? requireNonNull(subjects.get(subject)).tally(limit, nowMs)
                    : wallet(limit.terms.name()).openSpan())
        .toList();
  }

  String put(Terms terms, boolean replace, long nowMs) {
    Limit old = named(terms.name());
    Limit wanted = new Limit(terms, anchorMs);
    if (old != null && !old.isSameAs(wanted) && !replace) {
      return "conflict";
    }
    enter(terms, old == null, nowMs);
    return "ok";
  }

  String delete(String name) {
    Limit limit = named(name);
    if (limit == null) {
      return "not_found";
    }
    limit.isLive = false;
    subjects.values().forEach(subject -> subject.override(name, null));
    return "ok";
  }

  String deleteAll() {
    if (isDeleted) {
      return "not_found";
    }
    isDeleted = true;
    live().forEach(limit -> delete(limit.terms.name()));
    wallets.values().forEach(PlainWallet::takeBackAllCredit);
    plan = List.of();
    return "ok";
  }

  String override(Step.Resize resize, long nowMs) {
    Limit limit = named(resize.name());
    Subject subject = requireNonNull(subjects.get(resize.subject()));
    if (limit == null || (resize.size() == null && !subject.hasOverride(resize.name()))) {
      return "not_found";
    }
    subject.override(resize.name(), resize.size());
    subject.enter(limit, null, nowMs);
    return "ok";
  }

  void change(Step.Change change, long nowMs) {
    Map<String, Terms> wanted = new TreeMap<>();
    live().forEach(limit -> wanted.put(limit.terms.name(), limit.terms));
    if (change.plan() != null) {
      plan.forEach(terms -> wanted.remove(terms.name()));
      plan = change.plan();
      plan.forEach(terms -> wanted.put(terms.name(), terms));
    }
    if (change.anchorMs() != null) {
      anchorMs = change.anchorMs();
    }
    live().stream()
        .map(limit -> limit.terms.name())
        .filter(name -> !wanted.containsKey(name))
        .forEach(this::delete);
    wanted.values().forEach(terms -> enter(terms, true, nowMs));
  }

  void lookForAlerts() {
    wallets.values().forEach(wallet -> wallet.lookForAlerts(isSplit, alerts));
    subjects.forEach((name, subject) -> subject.lookForAlerts(name, alerts));
  }

  /** Of several limits that lack room, a range may know of only one. */
  void noteDenial(List<Tally> lacking) {
    for (Tally tally : lacking) {
      if (tally instanceof Span span && span.limit().terms.alerting().isOn()) {
        var kind =
            new DueAlerts.Kind("first_denial", span.limit().terms.name(), span.period.endMs, 0);
        if (lacking.size() == 1 || !isSplit) {
          alerts.addOnce(kind);
        } else {
          alerts.allow(kind);
        }
      }
    }
  }

  Figures read(long nowMs) {
    Figures figures = new Figures();
    wallets.forEach((name, wallet) -> wallet.read(name, figures));
    for (Limit limit : live()) {
      if (limit.terms.perSubject()) {
        subjects.forEach((name, subject) -> subject.read(name, limit, nowMs, figures));
      }
    }
    return figures;
  }

  private void enter(Terms terms, boolean goesOn, long nowMs) {
    Limit fresh = new Limit(terms, anchorMs);
    Limit limit =
        all.stream().filter(it -> it.isSameAs(fresh) && !it.isGoneForGood).findAny().orElse(fresh);
    Limit lastAlike = latest(other -> other.terms.countsLike(terms));
    boolean stillRuns = lastAlike != null && lastAlike.endOfPeriod(lastAlike.lastLiveAtMs) > nowMs;
    Limit predecessor = goesOn && stillRuns ? lastAlike : null;
    Limit old = named(terms.name());
    if (old != null && !old.equals(limit)) {
      if (!old.terms.countsLike(terms)) {
        delete(terms.name());
      }
      old.isLive = false;
    }
    if (lastAlike != null) {
      lastAlike.successor = limit;
    }
    limit.successor = null;
    all.remove(limit);
    all.add(limit);
    limit.terms = terms;
    limit.isLive = true;
    limit.lastLiveAtMs = nowMs;
    isDeleted = false;
    if (terms.perSubject()) {
      subjects.values().forEach(subject -> subject.enter(limit, predecessor, nowMs));
    } else {
      wallet(terms.name()).enter(limit, predecessor, nowMs);
    }
  }

  private @Nullable Limit latest(Predicate<Limit> test) {
    return all.reversed().stream().filter(test).findFirst().orElse(null);
  }
}
