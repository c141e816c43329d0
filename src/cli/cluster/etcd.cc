#include "base/cores.h"
#include "cli/cluster/daemon.h"
#include "cli/cluster/listen_flags.h"
#include "cli/cluster/stop_signals.h"
#include "cli/leases/access.h"
#include "etcd/front.h"

namespace tidelock::cli {
namespace {

struct ServeEtcd {
  ListenFlags listen{etcd::kUsualAddress};
  std::string client_ca;
  etcd::Front::Options chosen{.threads = std::clamp<std::size_t>(usable_cores() / 2, 1, 4)};
  Access access;

  void declare(CLI::App& app) {
    app.add_option("--space", chosen.space, "The space of records that it serves")
        ->type_name("NAME")
        ->required();
    listen.declare(app);
    app.add_option("--client-ca", client_ca,
                   "Accept only clients with a certificate from these authorities; required "
                   "beyond loopback")
        ->type_name("FILE")
        ->needs("--certificate");
    app.add_option("--advertise", chosen.advertised,
                   "The URLs of all fronts, for the list of members, with this front's first")
        ->type_name("URL,...");
    app.add_option("--threads", chosen.threads,
                   "Event loops; by default one for every two cores, up to 4")
        ->check(CLI::Range(1, 256));
    app.add_option("--max-connections", chosen.max_connections, "Beyond it, idle ones are closed")
        ->check(CLI::Range(1, 1'000'000))
        ->capture_default_str();
    access.declare(app);
    app.footer(
        "Whoever reaches its port has its key's rights on the space. Give it a key of its own:\n"
        "  tidelock add-principal NAME --admin SPACE\n"
        "With no --key, it uses the cluster key if it can read that.");
  }

  // A cluster that does not answer may yet start, but a refusal is the operator's mistake.
  void check_space(const Options& options) const {
    Access brief = access;
    brief.timeout = std::min<Millis>(access.timeout, 1s);
    const Result<SpaceInfo> space =
        brief.connect_as_admin(options).space(chosen.space).info().wait();
    if (space) return;
    const Failure::Code code = space.failure().code;
    if (code == Failure::Code::kNotExecuted || code == Failure::Code::kUnknown) return;
    throw Error("{}", space.failure().message);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const StopSignals stop;
    return run_daemon(options, "etcd", [&] {
      check_space(options);
      api::Setup setup = access.key_file.empty() ? access.setup_as_admin(options)
                                                 : api::read_setup(access.client_options(options));
      setup.sources.warn = [](const std::string& why) {
        server::log::warn("trouble", {{"error", why}});
      };
      http::Listen where = listen.resolve(setup.config);
      where.client_ca = client_ca;
      etcd::Front front(setup, where, chosen);
      server::log::info("listening", {{"url", front.url()}, {"space", chosen.space}});
      while (!stop.arrive_within(1s)) reload_certificate_of(front);
      front.drain(2 * access.timeout + 1s);  // By then every write has been retried and resolved.
    });
  }
};

}  // namespace

void add_etcd(Commands& commands) {
  commands.add<ServeEtcd>("etcd", "Serve a space of records to etcd's clients");
}

}  // namespace tidelock::cli
