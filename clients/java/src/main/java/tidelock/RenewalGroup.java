package tidelock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Up to 256 leases that one request renews. Only the urgent transport's loop may use this. */
final class RenewalGroup {
  private static final int SEATS = 256;

  private record Answer(List<Boolean> kept) {}

  private final Gateway gateway;
  private final List<Renewals> members = new ArrayList<>();

  private RenewalGroup(Gateway gateway) {
    this.gateway = gateway;
  }

  static RenewalGroup seat(Gateway gateway, Renewals lease) {
    if (gateway.groupsWithRoom.isEmpty()) {
      gateway.groupsWithRoom.add(new RenewalGroup(gateway));
    }
    RenewalGroup group = gateway.groupsWithRoom.iterator().next();
    group.members.add(lease);
    if (group.members.size() == SEATS) {
      gateway.groupsWithRoom.remove(group);
    }
    return group;
  }

  void remove(Renewals lease) {
    members.remove(lease);
    if (members.isEmpty()) {
      gateway.groupsWithRoom.remove(this);
    } else {
      gateway.groupsWithRoom.add(this);
    }
  }

  void send() {
    List<Renewals> named = members.stream().filter(Renewals::ridesAlong).toList();
    if (named.isEmpty()) {
      return;
    }
    List<String> handles = named.stream().map(lease -> lease.handle.get("handle")).toList();
    Transport.Exchange<String> exchange =
        gateway.urgent.beginRenewal(gateway.post("keep-alive", Map.of("handles", handles)).build());
    List<Duration> uses = named.stream().map(lease -> lease.noteSent(exchange)).toList();
    exchange.closeAfter(Collections.max(uses));
    exchange.answer.thenAcceptAsync(
        answer -> onAnswer(named, exchange, answer), gateway.urgent.loop);
  }

  private void onAnswer(
      List<Renewals> named, Transport.Exchange<String> exchange, Transport.Answer<String> answer) {
    List<Boolean> kept = null;
    try {
      kept = gateway.decode(exchange.request, answer, Answer.class).kept();
    } catch (TidelockException failure) {
      named.forEach(lease -> lease.onGroupRefused(failure));
      Lease.log(failure);
      // Single renewals would meet the same, and then be a backlog.
      if (failure.is("unavailable") || failure.is("unauthenticated")) {
        return;
      }
    }
    boolean isWhole = kept != null && kept.size() == named.size();
    for (int i = 0; i < named.size(); i++) {
      if (isWhole && Boolean.TRUE.equals(kept.get(i))) {
        named.get(i).onKept(exchange.began);
      } else {
        named.get(i).onNotKept();
      }
    }
  }
}
