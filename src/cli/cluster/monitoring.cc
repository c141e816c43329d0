// The commands that serve metrics and the status page, and let people see them.
#include "cli/cluster/daemon.h"
#include "cli/cluster/listen_flags.h"
#include "cli/cluster/stop_signals.h"
#include "cli/flags.h"
#include "cli/output.h"
#include "monitor/monitor.h"
#include "server/process/log.h"

namespace tidelock::cli {
namespace {

struct Monitor {
  ListenFlags listen{monitor::kUsualAddress};

  void declare(CLI::App& app) {
    listen.declare(app);
    app.footer(
        "Needs monitor.key. Serves the page at /, and /metrics, to those who have a pass (see\n"
        "`tidelock pass`); and /healthz and /readyz to anyone. The cluster runs without it.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const StopSignals stop;
    return run_daemon(options, "monitor", [&] {
      monitor::Monitor monitor(options.config_file, listen.resolve(options.load_config()));
      server::log::info("listening", {{"url", monitor.url()}});
      while (!stop.arrive_within(1s)) reload_certificate_of(monitor);
    });
  }
};

struct MakePass {
  std::string key_file;
  Millis lifetime = monitor::kUsualLifetime;
  // Such a pass shows no lease if it leaks. Off, since a person wants the page. Use it for
  // Prometheus. There is no gain to measure. See journal/monitor.md.
  bool metrics_only = false;

  void declare(CLI::App& app) {
    app.add_option("--key", key_file, "A principal's key, instead of the cluster key")
        ->envname("TIDELOCK_KEY")
        ->type_name("FILE");
    add_duration(app, "--for", lifetime, "How long it lasts");
    app.add_flag("--metrics-only", metrics_only, "For Prometheus: it opens nothing but /metrics");
    app.footer(
        "Keep it secret. It shows the leases that its key may read, and can change nothing. It\n"
        "ends early if that key is revoked or retired.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    using enum monitor::Pass::Scope;
    const seal::PrincipalKey key =
        key_file.empty()
            ? seal::read_keyring(options.load_config().cluster_key).issue(leases::kOperator)
            : seal::read_principal_key(key_file);
    const monitor::WallTime expires = monitor::wall_time() + ceil<std::chrono::seconds>(lifetime);
    const std::string pass = monitor::sign({metrics_only ? kMetrics : kEverything, expires}, key);
    return answer(options, {{"pass", pass}}, pass);
  }
};

}  // namespace

void add_monitoring(Commands& commands) {
  commands.add<Monitor>("monitor", "Serve the status page, metrics and health checks");
  commands.add<MakePass>("pass", "Print a pass for the status page, or for Prometheus");
}

}  // namespace tidelock::cli
