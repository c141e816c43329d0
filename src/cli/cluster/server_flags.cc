#include "cli/cluster/server_flags.h"

#include "http/server.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

http::Response answer_probe(const server::Vitals& vitals, const http::Request& request) {
  if (request.path != "/healthz" && request.path != "/readyz") {
    return {http::Status::kNotFound, "try /healthz or /readyz\n"};
  }
  const Instant now = net::now();
  if (request.path == "/healthz" ? vitals.is_live(now) : vitals.is_ready(now)) {
    return {.body = "ok\n"};
  }
  return {http::Status::kUnavailable, "no; see `tidelock status`\n"};
}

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
  probes.start(http::on_workers(1, std::bind_front(answer_probe, std::cref(vitals))));
  invocation.vitals = &vitals;
  serve(invocation);
}

}  // namespace tidelock::cli
