package tidelock;

import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.URL;

import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** A holder that runs out of threads, memory or time, in a JVM of its own. DoubtTest starts it. */
final class Starved {
  private static final Terms BRIEF = Terms.ofTtl(Duration.ofSeconds(4));

  private static volatile boolean told;
  private static Object[] ballast;

  public static void main(String[] arguments) throws Exception {
    Client client = new Client(URL, KEY);
    if (arguments[0].equals("threads")) {
      lackThreads(client);
    } else if (arguments[0].equals("memory")) {
      lackMemory(client);
    } else if (arguments[0].equals("memory for a while")) {
      callAfterLackingMemory();
    } else if (arguments[0].equals("time")) {
      pause(client.acquire("starved/paused", BRIEF));
    } else {
      poll(client.acquire("starved/polled", ClientTest.LONG));
    }
  }

  private static void pause(Lease lease) throws Exception {
    String script = "kill -STOP $PPID; sleep 5; kill -CONT $PPID";
    new ProcessBuilder("sh", "-c", script).start().waitFor();
    assertTrue(lease.trouble() == Trouble.PAUSED);
  }

  private static void poll(Lease lease) {
    for (int i = 0; i < 3_000_000; i++) {
      assertFalse(lease.inDoubt().isDone());
    }
  }

  private static void lackThreads(Client client) throws Exception {
    Lease kept = client.acquire("starved/kept", Terms.ofTtl(Duration.ofSeconds(6)));
    Lease left = client.acquire("starved/left", BRIEF.withoutRenewal());
    CountDownLatch calledBack = new CountDownLatch(1);
    left.inDoubt().thenRun(calledBack::countDown);
    useUpThreads();
    calledBack.await();

    // Even when blocked callbacks have taken every thread, a thread that waits is woken.
    Thread main = Thread.currentThread();
    for (int i = 0; i < 8; i++) {
      client.acquire("starved/" + i, BRIEF.withoutRenewal()).inDoubt().thenRun(() -> {
        if (Thread.currentThread() != main) {
          block();
        }
      });
    }
    CompletableFuture<Void> last = client.acquire("starved/last", BRIEF.withoutRenewal()).inDoubt();
    last.get();
    assertTrue(last.isDone());
    assertTrue(kept.safe());
    assertTrue(client.validate("starved/kept", kept.token()));
  }

  /** A limit on tasks does not bind root, so this leaves no address space for a stack of 1 GiB. */
  private static void useUpThreads() throws Exception {
    String status = Files.readString(Path.of("/proc/self/status"));
    long size = Long.parseLong(status.replaceFirst("(?s).*VmSize:\\s*(\\d+).*", "$1")) << 10;
    Process limit = new ProcessBuilder(
        "prlimit", "--pid=" + ProcessHandle.current().pid(), "--as=" + (size + (700 << 20)))
                        .start();
    assertTrue(limit.waitFor() == 0);
    try {
      for (int i = 0; i < 100; i++) {
        Thread thread = new Thread(Starved::block);
        thread.setDaemon(true);
        thread.start();
      }
    } catch (OutOfMemoryError expected) {
      return;
    }
    throw new AssertionError("threads can still be made");
  }

  private static void block() {
    new Semaphore(0).acquireUninterruptibly();
  }

  private static void lackMemory(Client client) throws Exception {
    Lease lease = client.acquire("starved/memory", BRIEF.withoutRenewal());
    lease.inDoubt().thenRun(() -> told = true);
    fillTheHeapUntil(() -> told);
    assertFalse(lease.safeFor().compareTo(BRIEF.ttl().dividedBy(3)) > 0);
  }

  /** The JDK's selector thread wakes at least every 3 s. */
  private static void callAfterLackingMemory() throws Exception {
    Client client = new Client(URL, KEY, HttpClient.newBuilder(), Duration.ofSeconds(2));
    long end = System.nanoTime() + Duration.ofSeconds(4).toNanos();
    fillTheHeapUntil(() -> System.nanoTime() - end > 0);
    client.get("starved/afterwards");
  }

  private static void fillTheHeapUntil(BooleanSupplier isOver) {
    for (int size = 1 << 16; !isOver.getAsBoolean();) {
      try {
        Object[] more = new Object[size];
        more[0] = ballast;
        ballast = more;
      } catch (OutOfMemoryError full) {
        size = size / 8 + 1;
      }
    }
    ballast = null;
  }
}
