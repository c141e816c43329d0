// Whole HTTP connections to a real gateway and a real monitor, in front of a real cluster. Whatever
// a connection sends, it gets only well-formed responses, no code throws, and the connection ends.
#include <poll.h>
#include <sys/socket.h>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <nlohmann/json.hpp>

#include <array>
#include <fstream>

#include "admin/local/local_cluster.h"
#include "fuzz/http_requests.h"
#include "gateway/gateway.h"
#include "monitor/monitor.h"
#include "net/descriptor.h"
#include "seal/key_file.h"
#include "support/temp_folder.h"

namespace tidelock::fuzz {
namespace {

net::Address address_in(const std::string& url) {
  const std::size_t start = url.find("//") + 2;
  return net::Address::resolve(url.substr(start, url.size() - start - 1));
}

// Sends `text` in pieces, closes the sending side, and returns all that the server sends.
Bytes converse(const net::Address& server, ByteView text, std::size_t piece) {
  constexpr int kTimeoutMs = 120'000;
  const net::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "open a socket");
  check(::connect(socket.get(), server.raw(), server.size()) == 0 || errno == EINPROGRESS,
        "the server listens");
  Bytes received;
  for (std::array<char, 1 << 16> buffer;;) {
    pollfd ready{socket.get(), static_cast<short>(text.empty() ? POLLIN : POLLIN | POLLOUT), 0};
    check(::poll(&ready, 1, kTimeoutMs) != 0, "the server answers, or ends the connection");
    if ((ready.revents & POLLOUT) != 0) {
      const ssize_t sent =
          ::send(socket.get(), text.data(), std::min(piece, text.size()), MSG_NOSIGNAL);
      text.remove_prefix(std::max<ssize_t>(sent, 0));
      if (text.empty()) ::shutdown(socket.get(), SHUT_WR);
    }
    const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (size == 0 || (size < 0 && errno != EAGAIN)) return received;
    received.append(buffer.data(), std::max<ssize_t>(size, 0));
  }
}

struct Answer {
  unsigned status = 0;
  Bytes body;
};

// The whole responses in `text`, less any "100 Continue". A stream is never whole.
std::vector<Answer> answers_in(ByteView text) {
  namespace beast = boost::beast;
  std::vector<Answer> answers;
  while (!text.empty()) {
    beast::http::response_parser<beast::http::string_body> parser;
    beast::error_code error;
    // The response to a HEAD has a length and no body.
    const auto lacks_body = [&] {
      return parser.is_header_done() && (text.empty() || text.starts_with("HTTP/1."));
    };
    while (!error && !parser.is_done() && !lacks_body()) {
      text.remove_prefix(parser.put(boost::asio::buffer(text), error));
    }
    if (error == beast::http::error::need_more) break;
    check(!error, "every response is well formed");
    const Answer answer{parser.get().result_int(), parser.get().body()};
    check(answer.status != 500, "no request makes the server throw: " + answer.body);
    if (answer.status != 100) answers.push_back(answer);
  }
  return answers;
}

struct Servers {
  Servers() { std::ifstream(cluster.config().client_key) >> key; }

  [[nodiscard]] Bytes pass() const {
    return monitor::sign({.expires = monitor::wall_time() + 1h}, seal::parse_principal_key(key));
  }

  // The handle of a new lease or, if the cluster grants none just now, one of no lease.
  Bytes new_handle() {
    const Bytes body = fmt::format(R"({{"name": "job/{}", "ttl_ms": 1000}})", ++jobs);
    const Bytes request = fmt::format(
        "POST /v1/acquire HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}",
        key, body.size(), body);
    const auto answers = answers_in(converse(address_in(gateway.url()), request, request.size()));
    check_eq(answers.size(), 1, "the gateway still answers");
    return nlohmann::json::parse(answers[0].body).value("handle", "1-0123456789abcdef");
  }

  support::TempFolder folder;
  server::LocalCluster cluster{folder.path() / "tidelock.toml",
                               server::LocalCluster::scratch_config(folder.path()),
                               {TIDELOCK_PROGRAM}};
  http::Listen listen{net::Address::resolve("127.0.0.1:0")};
  gateway::Gateway gateway{cluster.config(), listen, {.threads = 1, .max_connections = 256}};
  monitor::Monitor monitor{cluster.config_file(), listen};
  Bytes key;
  int jobs = 0;
};

}  // namespace

void run(Input& input) {
  static Servers servers;
  const bool to_monitor = one_in(4, input);
  const Site site = to_monitor ? Site{kMonitorSamples, servers.pass()}
                               : Site{kGatewaySamples, servers.key, servers.new_handle()};
  Bytes text;
  std::vector<HttpRequest> requests(input.ConsumeIntegralInRange(1, 4));
  for (HttpRequest& request : requests) {
    request = make_request(site, input);
    text += request.text;
  }
  if (text.empty()) return;
  const std::size_t piece = 1 + text.size() / input.ConsumeIntegralInRange(1, 200);
  const std::string& url = to_monitor ? servers.monitor.url() : servers.gateway.url();
  const std::vector answers = answers_in(converse(address_in(url), text, piece));

  if (!std::ranges::all_of(requests, &HttpRequest::is_framed)) return;
  check_le(answers.size(), requests.size(), "no response comes unasked");
  for (std::size_t i = 0; i < answers.size(); ++i) {
    check(requests[i].may_succeed || answers[i].status >= 400, "only a header can bear a key");
  }
}

}  // namespace tidelock::fuzz
