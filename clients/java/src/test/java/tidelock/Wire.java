package tidelock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Relays TCP to a gateway. A connection that it silences stays open, and passes nothing on. */
final class Wire implements AutoCloseable {
  final AtomicInteger renewalsToSilence = new AtomicInteger();
  final AtomicInteger keepAlives = new AtomicInteger();
  final AtomicInteger singleRenewals = new AtomicInteger();
  volatile boolean losesTransfers;
  /** A request whose Host header does not begin with this gets no answer. */
  volatile String routedHost = "";
  /** Further connections are silent, as at a full load balancer. */
  volatile int mostConnections = Integer.MAX_VALUE;
  volatile long answerDelayMs;
  /** It is shown each piece of a request, before that passes. */
  volatile Consumer<String> onRequest = text -> {};
  /** Each of these answers stops one byte short of its end. */
  final AtomicInteger answersToStall = new AtomicInteger();
  /** The connections that are silent, and that the client has not closed. */
  final Set<Socket> silent = ConcurrentHashMap.newKeySet();
  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ServerSocket listener =
      new ServerSocket(0, 500, InetAddress.getByName("127.0.0.1"));

  Wire(URI gateway) throws IOException {
    threads.submit(() -> {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(gateway.getHost(), gateway.getPort());
        if (open.size() - silent.size() >= mostConnections) {
          silent.add(near);
        }
        open.add(near);
        threads.submit(() -> pump(near, near, far));
        threads.submit(() -> pump(near, far, near));
      }
    });
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  /** As when a firewall loses its table. */
  void silenceOpenConnections() {
    silent.addAll(open);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : open) {
      socket.close();
    }
    threads.shutdown();
  }

  private Void pump(Socket near, Socket from, Socket to) throws IOException, InterruptedException {
    try (InputStream in = from.getInputStream(); to) {
      byte[] bytes = new byte[1 << 16];
      for (int size; (size = in.read(bytes)) > 0;) {
        String text = new String(bytes, 0, size, ISO_8859_1);
        if (from == near) {
          onRequest.accept(text);
        }
        boolean isKeepAlive = text.startsWith("POST /v1/keep-alive");
        boolean isRenewal = isKeepAlive || text.startsWith("POST /v1/renew");
        if (isRenewal) {
          (isKeepAlive ? keepAlives : singleRenewals).incrementAndGet();
        }
        if (silent.contains(near) || text.startsWith("POST /v1/transfer") && losesTransfers
            || text.contains("\nHost: ") && !text.contains("\nHost: " + routedHost)
            || isRenewal && spend(renewalsToSilence)) {
          silent.add(near);
          continue;
        }
        if (to == near && text.endsWith("}\n") && spend(answersToStall)) {
          silent.add(near);
          size--;
        }
        if (to == near && answerDelayMs > 0) {
          Thread.sleep(answerDelayMs);
        }
        to.getOutputStream().write(bytes, 0, size);
      }
      return null;
    } finally {
      open.remove(near);
      silent.remove(near);
    }
  }

  private static boolean spend(AtomicInteger count) {
    return count.getAndUpdate(left -> Math.max(left - 1, 0)) > 0;
  }
}
