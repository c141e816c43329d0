package tidelock;

import java.net.InetAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The addresses of a host name, and which of them the next request goes to. */
final class Addresses {
  /** The JDK sends a request by name to the name's first address. Null stands for none. */
  record Choice(InetAddress address, boolean isByName) {}

  private List<InetAddress> latest = List.of(); // From the last lookup that found any.
  /** At each, a gateway has answered a request that had the address in place of the name. */
  private final Set<InetAddress> gateways = new LinkedHashSet<>();
  private final Set<InetAddress> probed = new HashSet<>();
  // When the newest request that was answered or failed there began, by System.nanoTime.
  private final Map<InetAddress, Long> answers = new HashMap<>();
  private final Map<InetAddress, Long> failures = new HashMap<>();

  synchronized void noteLookup(List<InetAddress> found) {
    if (!found.isEmpty()) {
      latest = found;
      forgetOldOnes();
    }
  }

  /**
   * The address whose last failure is the oldest, so requests stay with one until it fails. `found`
   * is empty if this request's lookup failed, or is late.
   */
  synchronized Choice choose(List<InetAddress> found) {
    Choice best = new Choice(found.isEmpty() ? null : found.get(0), true);
    for (InetAddress address : gateways) {
      boolean isCurrent = found.isEmpty() || found.contains(address);
      if (isCurrent && (best.address() == null || failedEarlier(address, best.address()))) {
        best = new Choice(address, false);
      }
    }
    return best;
  }

  synchronized boolean knowsAGateway() {
    return !gateways.isEmpty();
  }

  synchronized void noteAnswer(InetAddress address, long beganNanos) {
    answers.merge(address, beganNanos, Addresses::later);
  }

  /** If a later request has been answered there, the fault was only this connection's. */
  synchronized void noteFailure(InetAddress address, long beganNanos) {
    if (answers.getOrDefault(address, beganNanos) - beganNanos <= 0) {
      failures.merge(address, beganNanos, Addresses::later);
    }
  }

  /** Returns each address once, and again after {@link #probeAgain}. */
  synchronized List<InetAddress> takeUnprobed() {
    return latest.stream().filter(probed::add).toList();
  }

  synchronized void probeAgain(InetAddress address) {
    probed.remove(address);
  }

  synchronized void noteGateway(InetAddress address) {
    gateways.add(address);
    forgetOldOnes();
  }

  private static long later(long one, long other) {
    return one - other > 0 ? one : other;
  }

  private boolean failedEarlier(InetAddress one, InetAddress other) {
    return failures.containsKey(other)
        && (!failures.containsKey(one) || failures.get(one) - failures.get(other) < 0);
  }

  /** The old gateways stay until a new one is known, in case lookups fail before that. */
  private void forgetOldOnes() {
    if (!Collections.disjoint(gateways, latest)) {
      gateways.retainAll(latest);
    }
    for (Set<InetAddress> known : List.of(probed, answers.keySet(), failures.keySet())) {
      known.removeIf(address -> !latest.contains(address) && !gateways.contains(address));
    }
  }
}
