package tidelock;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.Timeout;

/** An adoption ends while it has its ticket. It runs against the cluster of ClientTest. */
public final class AdoptionTest {
  @Rule public final Timeout timeout = Timeout.seconds(60);

  private static FutureTask<Lease> beginAdopting(Client client, String name, Lease old)
      throws Exception {
    FutureTask<Lease> adoption = new FutureTask<>(() -> client.adopt(old.handle()));
    new Thread(adoption).start();
    while (client.validate(name, old.token())) {
      Thread.sleep(10);
    }
    return adoption;
  }

  @Test
  public void aRetryGoesOnUnderANewCondition() throws Exception {
    Client client = new Client(URL, KEY);
    Lease old = client.acquire("adoption/terms", Terms.ofTtl(Duration.ofSeconds(6)));
    Lease term = client.acquire("adoption/term", LONG);
    FutureTask<Lease> first = beginAdopting(
        client.ifHeld(new Condition("adoption/term", term.token())), "adoption/terms", old);
    term.release();
    Throwable failure = assertThrows(ExecutionException.class, first::get).getCause();
    assertEquals("condition_failed", ((TidelockException) failure).code());
    try (Lease next = client.acquire("adoption/term", LONG);
         Lease lease =
             client.ifHeld(new Condition("adoption/term", next.token())).adopt(old.handle())) {
      assertTrue(lease.token() > old.token());
    }
  }

  @Test
  public void anInterruptProlongsTheTicket() throws Exception {
    Client client = new Client(URL, KEY);
    String name = "adoption/interrupted";
    FutureTask<Lease> adoption = beginAdopting(client, name, client.acquire(name, LONG));
    Thread.sleep(3000);
    long before = client.get(name).holders().get(0).remainingMs();
    adoption.cancel(true);
    for (long now = before; now <= before; Thread.sleep(10)) { // Only a poll raises it.
      before = now;
      now = client.get(name).holders().get(0).remainingMs();
    }
  }
}
