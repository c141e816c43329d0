package tidelock;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.rules.Timeout;

/** Nothing keeps a doubt from being raised. It runs against the cluster of ClientTest. */
public final class DoubtTest {
  @Rule public final Timeout timeout = Timeout.seconds(90);
  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  private static void runStarved(String lack, String stack) throws Exception {
    ProcessBuilder command = new ProcessBuilder(
        "java", "-Xlog:disable", "-Xmx32m", "-XX:+UseSerialGC", stack, "tidelock.Starved", lack);
    command.environment().put("MALLOC_ARENA_MAX", "1"); // Arenas take address space too.
    Process holder = command.inheritIO().start();
    try {
      assertTrue("the holder was never told", holder.waitFor(60, SECONDS));
      assertEquals(0, holder.exitValue());
    } finally {
      holder.destroyForcibly();
    }
  }

  @Test
  public void doubtsAndRenewalsNeedNoNewThread() throws Exception {
    runStarved("threads", "-Xss1g");
  }

  @Test
  public void aDoubtNeedsNoMemory() throws Exception {
    runStarved("memory", "-Xss1m");
  }

  @Test
  public void aClientWorksAgainAfterAFullHeap() throws Exception {
    runStarved("memory for a while", "-Xss1m");
  }

  @Test
  public void aPausedHolderIsToldSo() throws Exception {
    runStarved("time", "-Xss1m");
  }

  private static Trouble troubleOf(Lease lease) {
    lease.inDoubt().join();
    return lease.trouble();
  }

  @Test
  public void aLeaseSaysWhyItFellIntoDoubt() throws Exception {
    Terms terms = Terms.ofTtl(Duration.ofSeconds(6));
    try (Wire wire = new Wire(URL)) {
      Client client = new Client(wire.url(), KEY);
      Client other = new Client(URL, KEY);
      Lease revoked = client.acquire("trouble/revoked", terms);
      Lease preempted = client.acquire("trouble/preempted", terms);
      Lease released = client.acquire("trouble/released", terms);
      released.release();
      assertEquals(Trouble.NONE, troubleOf(released));
      other.revoke("trouble/revoked");
      other.preempt("trouble/preempted", terms).release();
      assertEquals(Trouble.REVOKED, troubleOf(revoked));
      assertEquals(Trouble.PREEMPTED, troubleOf(preempted));

      Lease cutOff = client.acquire("trouble/cut", terms);
      wire.renewalsToSilence.set(Integer.MAX_VALUE);
      assertEquals(Trouble.CUT_OFF, troubleOf(cutOff));
    }
  }

  private static void operate(String... words) throws Exception {
    List<String> command = new ArrayList<>(List.of(System.getenv("TIDELOCK_PROGRAM")));
    command.addAll(List.of(words));
    assertEquals(0, new ProcessBuilder(command).inheritIO().start().waitFor());
  }

  @Test
  public void aHolderWhoseKeyWasRevokedIsDenied() throws Exception {
    String name = "java-fired-" + System.nanoTime();
    Path key = folder.getRoot().toPath().resolve("key");
    operate("add-principal", name, key.toString(), "--hold", name);
    Lease lease = new Client(URL, key).acquire(name, Terms.ofTtl(Duration.ofSeconds(8)));
    operate("revoke-principal", name);
    assertEquals(Trouble.DENIED, troubleOf(lease));
  }

  private static long libraryThreads() {
    return Thread.getAllStackTraces()
        .keySet()
        .stream()
        .filter(thread -> thread.getName().matches("(tidelock|HttpClient).*"))
        .count();
  }

  @Test
  public void anOutageTakesNoThreadForEachLease() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client client = new Client(wire.url(), KEY);
      long before = libraryThreads();
      List<Lease> leases = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        leases.add(client.acquire("doubt/outage/" + i, Terms.ofTtl(Duration.ofSeconds(3))));
      }
      wire.renewalsToSilence.set(Integer.MAX_VALUE);
      while (leases.stream().anyMatch(Lease::safe)) {
        Thread.sleep(10);
      }
      assertTrue(libraryThreads() <= before);
      assertTrue(leases.stream().allMatch(lease -> lease.inDoubt().isDone()));
    }
  }

  @Test
  public void callbacksThatBlockAndThrowStopNoOtherLeasesCallback() throws Exception {
    Client client = new Client(URL, KEY);
    CountDownLatch running = new CountDownLatch(10);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    for (int i = 0; i < 10; i++) {
      try (Lease lease = client.acquire("doubt/blocked/" + i, LONG)) {
        lease.inDoubt().thenRun(() -> {
          running.countDown();
          unblocked.join();
        });
        lease.inDoubt().thenRun(() -> { throw new StackOverflowError(); });
      }
    }
    running.await();
    unblocked.complete(null);
  }

  @Test
  public void pollingTakesNoMemory() throws Exception {
    runStarved("polls", "-Xss1m");
  }

  @Test
  public void noCallerCanEndTheFutureOfAnother() throws Exception {
    Lease lease = new Client(URL, KEY).acquire("doubt/cancelled", LONG);
    CompletableFuture<String> told = lease.inDoubt().thenApply(nothing -> "told");
    lease.inDoubt().cancel(true);
    lease.inDoubt().complete(null);
    lease.inDoubt().completeOnTimeout(null, 0, SECONDS).get();
    assertThrows(ExecutionException.class, lease.inDoubt().orTimeout(0, SECONDS)::get);
    assertFalse(told.isDone());
    lease.release();
    assertEquals("told", told.get());
  }
}
