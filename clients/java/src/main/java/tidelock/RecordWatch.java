package tidelock;

import com.google.gson.JsonObject;
import java.util.List;

/** The commits under a prefix, in order and with none missing. For one thread at a time. */
public final class RecordWatch implements AutoCloseable {
  /** What one commit did under the prefix. */
  public record Changes(long revision, List<Entry> changes) {}

  private final Events events;

  RecordWatch(Events events) {
    this.events = events;
  }

  /**
   * Waits for the next commit, and reconnects as needed. After a failure it can be called again,
   * unless the code is "history_gone": then list the records anew.
   */
  public Changes next() throws TidelockException, InterruptedException {
    while (true) {
      JsonObject event = events.next();
      if (event.has("changes")) {
        return Gateway.JSON.fromJson(event, Changes.class);
      }
    }
  }

  @Override
  public void close() {
    events.close();
  }
}
