#include "etcd/front.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <boost/url/parse.hpp>

#include <thread>

#include "base/error.h"
#include "etcd/json_rpc.h"
#include "etcd/services.h"
#include "leases/admission/record_validation.h"

namespace tidelock::etcd {
namespace {

// Room for a transaction that compares the largest value, and puts one in each branch, in base64.
constexpr std::size_t kMostRequestBytes = 384 << 10;
constexpr Duration kHangUpCheckInterval = 250ms;

class Router final : public http::Handler {
 public:
  Router(Core& core, http::Loop& loop) : core_(core), loop_(loop) { check_for_hang_ups(); }

  std::shared_ptr<http::Rpc::Listener> open_rpc(const http::RpcHead& head,
                                                http::Rpc& rpc) override {
    if (const Method* method = find_method(head.path, Call::Format::kProtobuf)) {
      return std::make_shared<Call>(core_, to_loop_, rpc, *method, Call::Format::kProtobuf, head);
    }
    rpc.finish(error::kNotCapable);
    return nullptr;
  }

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    std::string path = exchange->request().path;
    for (const std::string_view older : {"/v3beta/", "/v3alpha/"}) {
      if (path.starts_with(older)) path.replace(0, older.size(), "/v3/");
    }
    const bool is_api = path.starts_with("/v3/");
    const Method* method = find_method(path, Call::Format::kJson);
    if (method == nullptr) {
      return exchange->respond(
          json_error(is_api ? error::kNotCapable : Status{error::kNotFound, "Not Found"}));
    }
    if (exchange->request().method != (is_api ? "POST" : "GET")) {
      return exchange->respond(json_error({error::kUnimplemented, "Method Not Allowed"}));
    }
    // A page in a browser could otherwise write to a front on the browser's machine.
    if (exchange->header("Origin")) return exchange->respond(json_error(error::kDenied));
    const bool renews = method->serve == serve_keep_alive;
    if (!exchange->reserve(callers_, renews ? http::Work::kUpkeep : http::Work::kNew)) {
      return exchange->respond(json_error(error::kTooManyRequests));
    }
    const http::RpcHead head{
        .needs_leader = exchange->header("Grpc-Metadata-Hasleader") == "true",
        .timeout = http::parse_rpc_timeout(exchange->header("Grpc-Timeout").value_or(""))};
    const auto rpc =
        std::make_shared<JsonRpc>(std::move(exchange), method->kind != Method::Kind::kUnary,
                                  [this](const auto& closed) { open_.erase(closed); });
    open_.insert(rpc);
    rpc->start(std::make_shared<Call>(core_, to_loop_, *rpc, *method, Call::Format::kJson, head));
  }

  [[nodiscard]] http::Response refusal(http::Status status, std::string_view why) const override {
    if (status == http::Status::kContentTooLarge) return json_error(error::kTooLarge);
    http::Response response = json_error({error::kMalformed.code, why});
    response.status = status;
    return response;
  }

 private:
  void check_for_hang_ups() {
    for (const auto& rpc : std::vector(open_.begin(), open_.end())) rpc->close_if_hung_up();
    loop_.set_alarm(kHangUpCheckInterval, [this] { check_for_hang_ups(); });
  }

  Core& core_;
  http::Loop& loop_;
  ToLoop to_loop_{core_.cluster.schedule(), [this](auto jobs) {
                    loop_.post([jobs = std::move(jobs)] {
                      for (const auto& job : jobs) job();
                    });
                  }};
  std::shared_ptr<http::Party> callers_ = std::make_shared<http::Party>();
  absl::flat_hash_set<std::shared_ptr<JsonRpc>> open_;
};

void check_choices(const http::Listen& listen, const Front::Options& options) {
  if (const leases::Problem problem = leases::find_problem_in_space(options.space)) {
    throw Error("{}", *problem);
  }
  if (!listen.address.is_loopback() && listen.client_ca.empty()) {
    throw Error(
        "whoever reaches {} could change every key; add --certificate, --certificate-key and "
        "--client-ca to `tidelock etcd`, or listen on 127.0.0.1",
        listen.address.text());
  }
  if (options.advertised.empty() && listen.address.with_port(0) == listen.address.any()) {
    throw Error("clients cannot connect to {}; name this front's URL with --advertise",
                listen.address.text());
  }
}

std::vector<std::string> urls_in(const std::string& list) {
  std::vector<std::string> urls = absl::StrSplit(list, ',');
  for (const std::string& text : urls) {
    const auto url = boost::urls::parse_absolute_uri(text);
    if (url && (url->scheme() == "http" || url->scheme() == "https") && url->has_port()) continue;
    throw Error("cannot advertise \"{}\"; write it like https://HOST:PORT", text);
  }
  return urls;
}

}  // namespace

Front::Front(const api::Setup& setup, const http::Listen& listen, const Options& options) {
  check_choices(listen, options);
  server_ = std::make_unique<http::Server>(
      listen, http::Settings{.threads = options.threads,
                             .max_connections = http::make_room_for_connections(
                                 options.max_connections, options.threads),
                             .max_body_bytes = kMostRequestBytes,
                             .speaks_grpc = true,
                             .streams_may_stall = true,
                             // gRPC's clients use their other fronts until this one accepts them.
                             .holds_back = [this] { return core_->follower.is_starting(); },
                             .too_large = error::kTooLarge});
  core_ = std::make_unique<Core>(setup, options.space,
                                 urls_in(options.advertised.empty() ? url() : options.advertised));
  server_->start([&](http::Loop& loop) { return std::make_unique<Router>(*core_, loop); });
}

// The core answers through the loops, and their calls use the core. So it stops first, and goes
// last.
Front::~Front() {
  drain(0s);
  core_->cluster.close();
  server_.reset();
}

void Front::drain(Duration limit) {
  const Instant end = net::now() + limit;
  core_->cluster.post([&core = *core_] { core.stop(); });
  server_->drain(limit);
  while (core_->contenders > 0 && net::now() < end) std::this_thread::sleep_for(10ms);
}

std::string Front::url() const { return std::string(absl::StripSuffix(server_->url(), "/")); }

}  // namespace tidelock::etcd
