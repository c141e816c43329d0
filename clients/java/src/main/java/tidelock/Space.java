package tidelock;

import static tidelock.Gateway.escape;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Records that outlive any lease: see docs/records.md. Any thread may use it. A write whose guard
 * does not hold fails with the code "conflict".
 */
public final class Space {
  /** If the commit changed nothing, the revision is the space's present one. */
  public record Committed(long revision, int deleted) {}

  /** In the order of the keys, and all as they were at the revision. */
  public record Listing(List<Entry> records, long revision) {}

  private record Page(List<Entry> records, long revision, boolean more) {}

  private final Gateway gateway;
  private final String name;
  private final Condition condition; // Null if there is none.

  Space(Gateway gateway, String name, Condition condition) {
    this.gateway = gateway;
    this.name = name;
    this.condition = condition;
  }

  public Optional<Entry> get(String key) throws TidelockException, InterruptedException {
    return Optional.of(gateway.read(query("get-record", "key", key), Entry.class))
        .filter(Entry::exists);
  }

  /** Returns the record's new revision. */
  public long put(String key, String value) throws TidelockException, InterruptedException {
    return commit(new Commit().put(key, value)).revision();
  }

  /** The same, but only if the record has this revision. Zero means that it must be absent. */
  public long put(String key, String value, long ifRevision)
      throws TidelockException, InterruptedException {
    return commit(new Commit().ifRevision(key, ifRevision).put(key, value)).revision();
  }

  /** Returns whether there was such a record. */
  public boolean delete(String key) throws TidelockException, InterruptedException {
    return commit(new Commit().delete(key)).deleted() > 0;
  }

  /** It takes effect at most once, however often the client must send it. */
  public Committed commit(Commit commit) throws TidelockException, InterruptedException {
    return new Call(gateway, Duration.ZERO, condition)
        .writeOnce("commit-records", commit.body(name), Committed.class);
  }

  public Listing list(String prefix) throws TidelockException, InterruptedException {
    for (Deadline end = Deadline.now().plus(gateway.retryFor);;) {
      try {
        return listOnce(prefix);
      } catch (TidelockException failure) {
        if (!failure.is("history_gone") || end.left().isNegative()) {
          throw failure;
        }
      }
    }
  }

  private Listing listOnce(String prefix) throws TidelockException, InterruptedException {
    String first = query("list-records", "prefix", prefix);
    Page page = gateway.read(first, Page.class);
    List<Entry> records = new ArrayList<>(page.records());
    while (page.more()) {
      String after = escape(records.get(records.size() - 1).keyAsBase64());
      page = gateway.read(first + "&at=" + page.revision() + "&after_base64=" + after, Page.class);
      records.addAll(page.records());
    }
    return new Listing(records, page.revision());
  }

  /** Follows the commits under a prefix that come after this call. */
  public RecordWatch watch(String prefix) throws TidelockException, InterruptedException {
    return watch(prefix, 0);
  }

  /** Follows the commits after a revision, such as that of a {@link Listing}. Zero means now. */
  public RecordWatch watch(String prefix, long after)
      throws TidelockException, InterruptedException {
    Events events = new Events(gateway, query("watch-records", "prefix", prefix), after);
    if (after == 0) {
      events.next(); // The first is a progress event, with the newest revision.
    }
    return new RecordWatch(events);
  }

  private String query(String path, String parameter, String text) {
    return path + "?space=" + escape(name) + "&" + parameter + "=" + escape(Commit.checked(text));
  }
}
