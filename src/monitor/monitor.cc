#include "monitor/monitor.h"

#include "base/error.h"
#include "monitor/http_server.h"

namespace tidelock::monitor {
namespace {

constexpr std::string_view kBearer = "Bearer ";

// The page may load nothing from elsewhere, run no inline script, and be framed by nobody.
constexpr const char* kContentPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'";

std::unique_ptr<HttpServer> make_server(const Monitor::Options& options) {
  auto server = std::make_unique<HttpServer>();
  if (!options.certificate.empty()) {
    server->use_tls(options.certificate, options.certificate_key);
  } else if (!options.address.is_loopback()) {
    throw Error(
        "passes would reach {} in the clear; add --certificate and --certificate-key, or listen on "
        "127.0.0.1",
        options.address.text());
  }
  return server;
}

net::Address bind(httplib::Server& http, const net::Address& address) {
  // By default it would quietly share a port that another monitor has.
  http.set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  int port = address.port();
  if (port == 0) {
    port = http.bind_to_any_port(address.host());
  } else if (!http.bind_to_port(address.host(), port)) {
    port = -1;
  }
  if (port < 0) net::explain_bind_failure(address);
  return address.with_port(port);
}

// It comes before routing, so that no request's body is ever read.
void handle(Site& site, const httplib::Request& request, httplib::Response& response) {
  Answer answer{405, "nothing can be changed here; use GET\n"};
  if (request.method == "GET" || request.method == "HEAD") {
    const std::string shown = request.get_header_value("Authorization");
    answer = site.answer({.path = request.path,
                          .pass = shown.starts_with(kBearer) ? shown.substr(kBearer.size()) : "",
                          .prefix = request.get_param_value("prefix")});
  }
  response.status = answer.status;
  if (answer.status == 401) response.set_header("WWW-Authenticate", "Bearer");
  response.set_content(answer.body, answer.type);
}

}  // namespace

Monitor::Monitor(const Options& options)
    : http_(make_server(options)),
      url_(fmt::format("{}://{}/", options.certificate.empty() ? "http" : "https",
                       bind(*http_, options.address).text())),
      lookout_(options.config_file) {
  http_->set_default_headers({{"Content-Security-Policy", kContentPolicy},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
  http_->set_pre_routing_handler([this](const auto& request, auto& response) {
    handle(site_, request, response);
    return httplib::Server::HandlerResponse::Handled;
  });
  thread_ = std::jthread([this](const std::stop_token& stop) { http_->serve(stop); });
}

Monitor::~Monitor() = default;

}  // namespace tidelock::monitor
