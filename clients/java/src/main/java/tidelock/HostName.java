package tidelock;

import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;

/**
 * The host name in a client's URL. The JDK looks that up for every request, even one that has a
 * connection, and on the thread that begins the request. So requests by name begin on a thread that
 * may hang, and while lookups fail or hang, requests go to an address that reached a gateway.
 */
final class HostName {
  private static final ThreadLocal<Boolean> RUNS_NEXT_STEP = ThreadLocal.withInitial(() -> false);

  private final String name;
  private final SSLParameters programsTls;
  private final ScheduledThreadPoolExecutor lookups = Transport.startThread("tidelock-names", this);
  final Addresses addresses = new Addresses();

  private HostName(String name, SSLParameters programsTls) {
    this.name = name;
    this.programsTls = programsTls;
  }

  /** Returns null if the URL has an address, or if an HTTP proxy looks its name up. */
  static HostName of(URI url, HttpClient.Builder settings) {
    if (url.getHost() == null || url.getHost().matches("\\[.*|[0-9.]+")) {
      return null;
    }
    HttpClient sample = settings.build(); // A builder has no getters.
    ProxySelector proxies = sample.proxy().orElseGet(ProxySelector::getDefault);
    boolean hasProxy = proxies != null
        && proxies.select(url).stream().anyMatch(proxy -> proxy.type() == Proxy.Type.HTTP);
    return hasProxy ? null : new HostName(url.getHost(), sample.sslParameters());
  }

  /** Its TLS sends the name and checks it, even on a connection to an address. */
  HttpClient build(HttpClient.Builder settings, Executor loop) {
    SSLParameters tls = programsTls;
    var programsNames = tls.getServerNames();
    tls.setServerNames(List.of(new SNIHostName(name.replaceFirst("\\.$", ""))));
    settings.sslParameters(tls); // The builder takes a copy.
    tls.setServerNames(programsNames);
    HttpClient http = settings.executor(inlineForLookups(loop)).build();
    settings.sslParameters(tls);
    return http;
  }

  /** The JDK gives a request's first step, which has the lookup, to the executor. */
  private static Executor inlineForLookups(Executor loop) {
    return work -> {
      if (RUNS_NEXT_STEP.get()) {
        RUNS_NEXT_STEP.set(false);
        work.run();
      } else {
        loop.execute(work);
      }
    };
  }

  /** Gives `send` the name's addresses, if it has any. `send` may begin one request. */
  Future<?> lookUp(Consumer<List<InetAddress>> send) {
    return lookups.submit(() -> {
      List<InetAddress> found;
      try {
        found = List.of(InetAddress.getAllByName(name));
      } catch (UnknownHostException failure) {
        found = List.of();
      }
      addresses.noteLookup(found);
      RUNS_NEXT_STEP.set(true);
      try {
        send.accept(found);
      } finally {
        RUNS_NEXT_STEP.set(false);
      }
    });
  }

  static HttpRequest to(InetAddress address, HttpRequest request) {
    URI url = request.uri();
    String host = address.getHostAddress();
    String authority = (host.contains(":") ? "[" + host + "]" : host)
        + (url.getPort() < 0 ? "" : ":" + url.getPort());
    String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    return HttpRequest.newBuilder(request, (header, value) -> true)
        .uri(URI.create(url.getScheme() + "://" + authority + url.getRawPath() + query))
        .build();
  }
}
