// A program that uses the Java client through a gateway, and records what it sends and gets back,
// as runner.py and swapper.py do. usage: Runner GATEWAY CONFIG HISTORY_FOLDER AUTHOR

import com.google.gson.Gson;
import com.sun.jna.Library;
import com.sun.jna.Native;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import tidelock.Client;
import tidelock.Commit;
import tidelock.Entry;
import tidelock.Lease;
import tidelock.Space;
import tidelock.Terms;
import tidelock.TidelockException;

final class Runner {
  interface C extends Library {
    C LIBRARY = Native.load("c", C.class);

    int clock_gettime(int clock, long[] time);
  }

  interface Turn {
    void take() throws TidelockException, InterruptedException;
  }

  private static final Gson GSON = new Gson();
  private final AtomicLong words = new AtomicLong();
  private final Client client;
  private final Space space;
  private final PrintWriter history;
  private final String author;
  private volatile boolean stopping;

  private Runner(String[] arguments) throws Exception {
    client =
        new Client(URI.create(arguments[0]), Path.of(arguments[1]).resolveSibling("client.key"),
            HttpClient.newBuilder(), Duration.ofSeconds(2));
    space = client.space("audit");
    author = arguments[3];
    history = new PrintWriter(Path.of(arguments[2], author + ".jsonl").toFile());
  }

  public static void main(String[] arguments) throws Exception {
    now();
    Runner runner = new Runner(arguments);
    List<Thread> threads = new ArrayList<>();
    for (Turn turn : List.<Turn>of(runner::hold, runner::hold, runner::swap, runner::pair)) {
      threads.add(new Thread(() -> runner.repeat(turn)));
    }
    threads.forEach(Thread::start);
    System.in.read(); // Until its input ends, since a signal would stop the client's threads too.
    runner.stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
    runner.history.println("{\"op\":\"end\"}");
    runner.history.close();
    System.exit(0);
  }

  private void repeat(Turn turn) {
    while (!stopping) {
      try {
        Thread.sleep(roll(100));
        turn.take();
      } catch (TidelockException expected) {
        continue;
      } catch (InterruptedException | RuntimeException failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
      }
    }
  }

  /** It believes while safe() is true. One holder in five never renews, and believes to the end. */
  private void hold() throws TidelockException, InterruptedException {
    boolean dies = roll(5) == 0;
    String value = word();
    Terms terms =
        Terms.ofTtl(Duration.ofSeconds(1)).waiting(Duration.ofSeconds(2)).withValue(value);
    long sent = now();
    Lease lease = client.acquire("duty/java", dies ? terms.withoutRenewal() : terms);
    add("acquire", "duty/java", sent,
        Map.of("outcome", "done", "token", lease.token(), "value", value));
    long since = now();
    long end = dies ? Long.MAX_VALUE : since + roll(roll(5) == 0 ? 2000 : 50) * 1_000_000L;
    long until = since;
    for (long time = since; time < end && lease.safe(); time = now()) {
      until = time;
      Thread.sleep(5);
    }
    if (since < until) {
      add("belief", "duty/java", since, Map.of("ended", until, "token", lease.token(), "limit", 1));
    }
    if (!dies) {
      lease.close();
    }
  }

  private void swap() throws TidelockException, InterruptedException {
    String key = "record/" + roll(4);
    long sent = now();
    Optional<Entry> found = space.get(key);
    long revision = found.map(Entry::revision).orElse(0L);
    String text = found.map(Entry::value).orElse("");
    String first = text.split(" ", 2)[0];
    boolean whole = text.equals((first + " ").repeat(text.length() / (first.length() + 1)));
    add("record_read", key, sent,
        Map.of("value", whole ? first : "torn", "size", text.length(), "token", revision));

    String word = word();
    String value = (word + " ").repeat(roll(4) == 0 ? 300 : 1);
    String op = "put";
    long token = 0;
    sent = now();
    try {
      token = space.put(key, value, revision);
    } catch (TidelockException failure) {
      op = failure.outcomeUnknown() ? "put_unknown" : "put_refused";
    }
    add(op, key, sent,
        Map.of("value", word, "size", value.length(), "swaps", true, "presented", revision, "token",
            token));
  }

  private void pair() throws TidelockException, InterruptedException {
    long sent = now();
    List<?> shown =
        space.list("pair/")
            .records()
            .stream()
            .map(each -> Map.of("token", each.revision(), "value", each.value().split(" ", 2)[0]))
            .toList();
    if (!shown.isEmpty()) {
      add("pair_read", "pair/", sent, Map.of("holders", shown));
    }
    String value = word();
    space.commit(new Commit().put("pair/a", value).put("pair/b", value));
  }

  private void add(String op, String name, long sent, Map<String, ?> fields) {
    Map<String, Object> event = new HashMap<>(
        Map.of("op", op, "name", name, "client", author, "sent", sent, "ended", now()));
    event.putAll(fields);
    history.println(GSON.toJson(event));
  }

  private String word() {
    return author + "." + words.incrementAndGet();
  }

  private static int roll(int sides) {
    return ThreadLocalRandom.current().nextInt(sides);
  }

  /** CLOCK_MONOTONIC_RAW - CLOCK_MONOTONIC + CLOCK_BOOTTIME, as docs/internals/protocol.md says. */
  private static long now() {
    while (true) {
      long raw = read(4);
      long time = raw - read(1) + read(7);
      if (read(4) - raw < 100_000) {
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
