package tidelock;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;

/** The Java caller of tests/clients/steps/callers.py, which says what it must do. */
final class Stepper {
  private static final Terms TERMS = Terms.ofTtl(Duration.ofSeconds(120));

  private final Client client;
  private volatile Lease lease;

  private Stepper(URI gateway, long timeout) throws IOException {
    client = new Client(gateway, Path.of(System.getenv("TIDELOCK_KEY")), HttpClient.newBuilder(),
        Duration.ofSeconds(2 * timeout));
  }

  public static void main(String[] arguments) throws IOException {
    Stepper stepper = new Stepper(URI.create(arguments[0]), Long.parseLong(arguments[2]));
    Thread latest = null;
    for (Scanner lines = new Scanner(System.in); lines.hasNextLine();) {
      String[] words = lines.nextLine().split(" ");
      if (words[0].equals("cancel")) {
        latest.interrupt();
      } else {
        latest = new Thread(() -> System.out.println(stepper.answer(words)));
        latest.start();
      }
    }
  }

  private String answer(String[] words) {
    try {
      return "ok " + call(words[0], words);
    } catch (TidelockException failure) {
      boolean isSilence = failure.is("unavailable");
      return !isSilence ? failure.code() : failure.outcomeUnknown() ? "unknown" : "not_executed";
    } catch (InterruptedException cancelled) {
      return "unknown";
    }
  }

  private String call(String call, String[] words) throws TidelockException, InterruptedException {
    if (call.equals("transfer")) {
      return lease.transfer();
    } else if (call.equals("hand-off")) {
      lease.handOff();
    } else if (call.equals("wait")) {
      lease = client.acquire(words[1], TERMS.waiting(Duration.ofSeconds(600)));
    } else if (call.equals("preempt")) {
      lease = client.preempt(words[1], Long.parseLong(words[2]), TERMS);
    } else {
      lease = call.equals("adopt") ? client.adopt(words[1]) : client.redeem(words[1], TERMS);
    }
    return lease.handle();
  }
}
