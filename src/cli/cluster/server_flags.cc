#include "cli/cluster/server_flags.h"

#include "http/server.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

class Probes final : public http::Handler {
 public:
  explicit Probes(const server::Vitals& vitals) : vitals_(vitals) {}

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    exchange->respond(answer(exchange->request().path));
  }
  [[nodiscard]] http::Response refusal(http::Status status, std::string_view why) const override {
    return {status, std::string(why) + '\n'};
  }

 private:
  [[nodiscard]] http::Response answer(std::string_view path) const {
    if (path != "/healthz" && path != "/readyz") {
      return refusal(http::Status::kNotFound, "try /healthz or /readyz");
    }
    const Instant now = net::now();
    if (path == "/healthz" ? vitals_.is_live(now) : vitals_.is_ready(now)) return {.body = "ok\n"};
    return refusal(http::Status::kUnavailable, "no; see `tidelock status`");
  }

  const server::Vitals& vitals_;
};

}  // namespace

void ServerFlags::declare(CLI::App& app, server::Member::Role role) {
  using enum server::Member::Role;
  app.add_option("--listen", binding_.peers,
                 "Listen here, and only advertise the address in the configuration")
      ->type_name("HOST[:PORT]");
  if (role == kSequencer || role == kProxy) {
    app.add_option("--listen-clients", binding_.clients,
                   "The same for client_address; by default the host of --listen")
        ->type_name("HOST[:PORT]");
  }
  if (role == kController) return;
  app.add_option("--probes", probes_, "Serve /healthz and /readyz here, over plain HTTP")
      ->type_name("HOST:PORT");
}

void ServerFlags::run(server::Invocation invocation,
                      const std::function<void(const server::Invocation&)>& serve) const {
  invocation.binding = binding_;
  if (probes_.empty()) return serve(invocation);
  // Few connections, so that strangers cannot use up a replica's open files.
  constexpr std::size_t kMaxProbes = 16;
  server::Vitals vitals;
  http::Server probes({.address = net::Address::resolve(probes_), .has_secrets = false},
                      {.max_connections = kMaxProbes});
  probes.start([&](http::Loop&) { return std::make_unique<Probes>(vitals); });
  invocation.vitals = &vitals;
  serve(invocation);
}

}  // namespace tidelock::cli
