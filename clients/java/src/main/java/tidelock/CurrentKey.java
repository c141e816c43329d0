package tidelock;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Follows a key file on a thread of its own, so that a mount that hangs stops no request. */
final class CurrentKey {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final Path file;
  private final boolean isPipe;
  private volatile String text;
  private long rereads;
  private String lastProblem;

  CurrentKey(Path file) throws IOException {
    this.file = file;
    text = KeyFile.read(file);
    // A pipe can be read only once, and to open it again would wait for a writer.
    isPipe = Files.readAttributes(file, BasicFileAttributes.class).isOther();
    if (!isPipe) {
      WeakReference<CurrentKey> whileInUse = new WeakReference<>(this);
      Thread thread = new Thread(() -> {
        do {
          LockSupport.parkNanos(INTERVAL.toNanos());
        } while (reread(whileInUse.get()));
      }, "tidelock-key");
      thread.setDaemon(true);
      thread.start();
    }
  }

  String text() {
    return text;
  }

  /** Whether the file has another key by now. It waits for a read that begins after this call. */
  synchronized boolean replaces(String refused, Deadline end) throws InterruptedException {
    long enough = rereads + 2;
    while (!isPipe && text.equals(refused) && rereads < enough && end.nanosLeft() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end.nanosLeft());
    }
    return !text.equals(refused);
  }

  /** Returns false once the client has been collected. */
  private static boolean reread(CurrentKey key) {
    if (key == null) {
      return false;
    }
    try {
      key.readOrWarn();
    } catch (RuntimeException | OutOfMemoryError passing) {
      // The next read tries again.
    }
    synchronized (key) {
      key.rereads++;
      key.notifyAll();
    }
    return true;
  }

  private void readOrWarn() {
    try {
      text = KeyFile.read(file);
      lastProblem = null;
    } catch (IOException problem) {
      if (!problem.toString().equals(lastProblem)) {
        lastProblem = problem.toString();
        System.getLogger("tidelock")
            .log(System.Logger.Level.WARNING, "keeping the old key: " + problem.getMessage());
      }
    }
  }
}
