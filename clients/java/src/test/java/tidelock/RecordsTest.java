package tidelock;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.BeforeClass;
import org.junit.Rule;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;
import org.junit.rules.Timeout;

/** It uses the cluster of ClientTest. */
public final class RecordsTest {
  private static Client client;
  private static Space space;

  @Rule public final Timeout timeout = Timeout.seconds(90);

  @BeforeClass
  public static void addASpace() throws Exception {
    client = new Client(URL, KEY);
    space = addSpace("java", "--max-bytes=67108864");
  }

  private static Space addSpace(String name, String quota) throws Exception {
    String program = System.getenv("TIDELOCK_PROGRAM");
    assertEquals(0,
        new ProcessBuilder(program, "add-space", name, quota, "--timeout=60s").start().waitFor());
    return client.space(name);
  }

  private static String codeOf(ThrowingRunnable call) {
    return assertThrows(TidelockException.class, call).code();
  }

  @Test
  public void aSwapNeedsThePresentRevision() throws Exception {
    String key = "swap/a b+&=é";
    assertEquals(Optional.empty(), space.get(key));
    long first = space.put(key, "", 0);
    assertEquals("conflict", codeOf(() -> space.put(key, "again", 0)));
    long second = space.put(key, "\"é\"\n", first);
    assertEquals("conflict", codeOf(() -> space.put(key, "stale", first)));
    assertEquals(new Entry(key, null, true, "\"é\"\n", null, second, first, 2),
        space.get(key).orElseThrow());
    assertTrue(space.delete(key));
    assertFalse(space.delete(key));
  }

  @Test
  public void theLargestValueKeepsAnyBytes() throws Exception {
    byte[] value = new byte[65_536];
    new Random(1).nextBytes(value);
    space.commit(new Commit().put("bytes", value));
    assertArrayEquals(value, space.get("bytes").orElseThrow().bytes());
    assertEquals(
        "invalid", codeOf(() -> space.commit(new Commit().put("bytes", new byte[65_537]))));
    assertThrows(IllegalArgumentException.class, () -> space.put("half\ud83d", ""));
    assertEquals("invalid", codeOf(() -> client.space("absent").get("k")));
  }

  @Test
  public void aListOfManyPagesGuardsACommitAndBeginsAWatch() throws Exception {
    for (int first = 0; first < 2500; first += 100) {
      Commit hundred = new Commit();
      for (int i = first; i < first + 100; i++) {
        hundred.put(String.format("list/%04d+?", i), "v");
      }
      space.commit(hundred);
    }
    Space.Listing all = space.list("list/");
    assertEquals(2500, all.records().stream().map(Entry::key).distinct().count());
    assertEquals("list/2499+?", all.records().get(2499).key());

    Commit once = new Commit()
                      .ifUnchanged("list/00", 100, all.revision())
                      .deletePrefix("list/000")
                      .put("list/new", "n");
    Space.Committed done = space.commit(once);
    assertEquals(10, done.deleted());
    assertEquals("conflict", codeOf(() -> space.commit(once)));
    try (RecordWatch watch = space.watch("list/", all.revision())) {
      RecordWatch.Changes next = watch.next();
      assertEquals(done.revision(), next.revision());
      assertEquals(10, next.changes().stream().filter(entry -> !entry.exists()).count());
      assertEquals(11, next.changes().size());
    }
  }

  @Test
  public void aListBeginsAgainIfItsHistoryGoes() throws Exception {
    Space small = addSpace("java-small", "--max-bytes=2097152");
    for (int i = 0; i < 10; i++) {
      small.commit(new Commit().put("pages/" + i, new byte[60_000]));
    }
    FutureTask<Void> churn = new FutureTask<>(() -> {
      for (int i = 0; i < 40; i++) {
        small.commit(new Commit().put("pages/new", new byte[60_000]));
      }
      return null;
    });
    try (Wire wire = new Wire(URL)) {
      wire.onRequest = text -> {
        if (text.contains("&at=")) {
          churn.run(); // Only once.
        }
      };
      Client far = new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(60));
      assertEquals(11, far.space("java-small").list("pages/").records().size());
    }
  }

  @Test
  public void aWatchAfterZeroBeginsBeforeItReturns() throws Exception {
    try (RecordWatch watch = space.watch("zero/", 0)) {
      long revision = space.put("zero/k", "first");
      assertEquals(revision, watch.next().revision());
    }
  }

  @Test
  public void aWriteOfAViewNeedsItsLease() throws Exception {
    Lease term = client.acquire("records/leader", LONG);
    Space led = client.ifHeld(new Condition("records/leader", term.token())).space("java");
    led.put("led", "first");
    term.release();
    assertEquals("condition_failed", codeOf(() -> led.put("led", "second")));
    assertEquals("first", led.get("led").orElseThrow().value());
  }

  @Test
  public void aWriteAndAWatchGoOnOverBrokenConnections() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Space far =
          new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(6)).space("java");
      try (RecordWatch watch = far.watch("far/")) {
        wire.silenceOpenConnections();
        wire.answersToStall.set(1);
        long revision = far.put("far/k", "once", 0); // A second run would be a conflict.
        assertEquals(0, wire.answersToStall.get());
        assertEquals(List.of(new Entry("far/k", null, true, "once", null, revision, revision, 1)),
            watch.next().changes());
      }
    }
  }
}
