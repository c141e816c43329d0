#include "gateway/gateway.h"

#include "base/cores.h"
#include "base/error.h"
#include "cli/cluster/daemon.h"
#include "cli/cluster/frontend_follower.h"
#include "cli/cluster/listen_flags.h"
#include "cli/cluster/stop_signals.h"
#include "cli/flags.h"
#include "server/process/log.h"

namespace tidelock::cli {
namespace {

struct ServeGateway {
  ListenFlags listen{gateway::kUsualAddress};
  gateway::Gateway::Options chosen{.threads = std::min<std::size_t>(usable_cores(), 4)};
  Millis timeout = std::chrono::floor<Millis>(chosen.client.retry_for);
  std::string zone;

  void declare(CLI::App& app) {
    listen.declare(app);
    app.add_option("--threads", chosen.threads,
                   "Event loops; by default one for each core, up to 4")
        ->check(CLI::Range(1, 256));
    app.add_option("--max-connections", chosen.max_connections, "Beyond it, idle ones are closed")
        ->check(CLI::Range(1, 1'000'000))
        ->capture_default_str();
    add_client_zone(app, zone);
    add_duration(app, "--timeout", timeout,
                 "How long to retry, and then how long to ask whether a write took effect");
    app.footer(
        "Needs no key: each request brings the line in a principal's key file as its bearer "
        "token.\n"
        "Serves its own description at /openapi.yaml, and /readyz for load balancers.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const StopSignals stop;
    return run_daemon(options, "gateway", [&] {
      if (timeout < 1ms || timeout > 1h) throw Error("--timeout must be from 1ms to 1h");
      gateway::Gateway::Options settings = chosen;
      settings.client.retry_for = settings.client.resolve_for = timeout;
      settings.on_silence = [](const std::string& frontends) {
        server::log::warn("no frontend answers", {{"at", frontends}});
      };
      config::Config config = config::load_for_client(options.config_file);
      config.client_zone = zone;
      gateway::Gateway gateway(config, listen.resolve(config), settings);
      server::log::info("listening",
                        {{"url", gateway.url()}, {"max_connections", gateway.max_connections()}});
      FrontendFollower frontends(options.config_file, config);
      while (!stop.arrive_within(1s)) {
        reload_certificate_of(gateway);
        frontends.poll();
      }
      gateway.drain(2 * timeout + 1s);  // By then every call has been retried and resolved.
    });
  }
};

}  // namespace

void add_gateway(Commands& commands) {
  commands.add<ServeGateway>("gateway", "Serve the lease operations as JSON over HTTP");
}

}  // namespace tidelock::cli
