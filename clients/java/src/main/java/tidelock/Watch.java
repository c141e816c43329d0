package tidelock;

import com.google.gson.JsonObject;

/** The changes under a prefix, in order and with none missing. For one thread at a time. */
public final class Watch implements AutoCloseable {
  /** The kind is one of those in docs/leases.md, such as "granted", "updated" or "expired". */
  public record Change(long revision, String kind, String name, long token, long replaces,
      String value, String valueBase64) {}

  private final Events events;

  Watch(Gateway gateway, String prefix, Long after) {
    events = new Events(gateway, "watch?prefix=" + Gateway.escape(prefix), after);
  }

  /**
   * Waits for the next change, and reconnects as needed. After a failure it can be called again.
   */
  public Change next() throws TidelockException, InterruptedException {
    while (true) {
      JsonObject event = events.next();
      if (event.has("kind")) {
        return Gateway.JSON.fromJson(event, Change.class);
      }
    }
  }

  @Override
  public void close() {
    events.close();
  }

  /** Learns the newest revision, from the first event of a watch that names none. */
  Watch start() throws TidelockException, InterruptedException {
    events.next();
    return this;
  }
}
