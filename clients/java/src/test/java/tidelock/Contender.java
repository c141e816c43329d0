package tidelock;

import com.sun.jna.Library;
import com.sun.jna.Native;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The Java client's part in tests/clients/contest.cc, which says what it must do. */
final class Contender {
  private static final Terms TERMS =
      Terms.ofTtl(Duration.ofMillis(300)).waiting(Duration.ofSeconds(2));

  private static final List<String> KINDS =
      List.of("granted", "transferred", "revoked", "released", "expired");

  interface C extends Library {
    C LIBRARY = Native.load("c", C.class);

    int clock_gettime(int clock, long[] time);
  }

  public static void main(String[] arguments) throws Exception {
    now();
    Client client = new Client(URI.create(System.getenv("TIDELOCK_GATEWAY")),
        Path.of(System.getenv("TIDELOCK_CONFIG")).resolveSibling("client.key"),
        HttpClient.newBuilder(), Duration.ofSeconds(1));
    if (arguments.length > 0) {
      Terms patient = Terms.ofTtl(Duration.ofSeconds(10)).waiting(Duration.ofHours(1));
      hold(arguments[0], client.acquire(arguments[0], patient), false);
      return;
    }
    for (int i = 0; i < 8; i++) {
      String name = "contest/" + i;
      new Thread(() -> forEver(() -> contend(client, name))).start();
    }
    Watch watch = client.watch("contest/", 0);
    forEver(() -> {
      Watch.Change c = watch.next();
      System.out.println("change " + c.revision() + " " + KINDS.indexOf(c.kind()) + " " + c.name()
          + " " + c.token());
      return null;
    });
  }

  private static Void contend(Client client, String name)
      throws TidelockException, InterruptedException {
    int manner = ThreadLocalRandom.current().nextInt(3);
    Lease lease = client.acquire(name, manner == 0 ? TERMS.withoutRenewal() : TERMS);
    hold(name, lease, manner == 0);
    if (manner == 1) {
      lease = client.redeem(lease.transfer(), TERMS);
      hold(name, lease, false);
    }
    if (manner != 0) {
      Deadline safeUntil = Deadline.now().plus(lease.safeFor());
      try {
        lease.release();
      } catch (TidelockException failure) {
        if (failure.is("gone") && !safeUntil.left().isNegative()) {
          System.out.println("gone while safe");
        }
      }
    }
    return null;
  }

  /** Reports the last moment after which safe() was true. */
  private static void hold(String name, Lease lease, boolean toTheEnd)
      throws TidelockException, InterruptedException {
    long since = now();
    long until = since;
    long end = since + ThreadLocalRandom.current().nextLong(200_000_000);
    try {
      for (long time = since; lease.safe(); time = now()) {
        until = time;
        if (time > end) {
          if (!toTheEnd) {
            break;
          }
          end = Long.MAX_VALUE;
          lease.renew();
        }
        Thread.sleep(2);
      }
    } finally {
      System.out.println("belief " + name + " " + lease.token() + " " + since + " " + until);
    }
  }

  private static void forEver(Gateway.Attempt<Void> step) {
    while (true) {
      try {
        step.run();
      } catch (TidelockException | InterruptedException expected) {
        continue;
      }
    }
  }

  /** CLOCK_MONOTONIC_RAW - CLOCK_MONOTONIC + CLOCK_BOOTTIME, as docs/internals/protocol.md says. */
  private static long now() {
    while (true) {
      long raw = read(4);
      long time = raw - read(1) + read(7);
      if (read(4) - raw < 1_000_000) {
        return time;
      }
    }
  }

  private static long read(int clock) {
    long[] time = new long[2];
    C.LIBRARY.clock_gettime(clock, time);
    return time[0] * 1_000_000_000 + time[1];
  }
}
