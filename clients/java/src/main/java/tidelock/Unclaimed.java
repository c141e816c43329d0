package tidelock;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The requests that may have spent a handle or a ticket, and whose results no caller has taken. A
 * call that asks for the same again uses the same idempotency key, and so goes on from that result.
 */
final class Unclaimed {
  record Request(String path, Map<String, ?> body) {}

  /** Belief counts from the first send of a key, whichever call made it. */
  record Key(String text, Deadline firstSent) {}

  private static final int MAX_REQUESTS = 16_384;

  private final Map<Request, Key> keys = new LinkedHashMap<>();

  static boolean spendsHandle(String path) {
    return path.equals("adopt") || path.equals("redeem") || path.equals("transfer");
  }

  synchronized void keep(Map<Request, Key> steps) {
    keys.putAll(steps);
    while (keys.size() > MAX_REQUESTS) {
      keys.remove(keys.keySet().iterator().next());
    }
  }

  /** Returns null if there is none. */
  synchronized Key take(Request request) {
    return keys.remove(request);
  }
}
