#include "gateway/gateway.h"

#include "base/error.h"
#include "gateway/calls.h"
#include "gateway/requests.h"
#include "gateway/responses.h"
#include "leases/admission/traits.h"
#include "net/clock.h"

namespace tidelock::gateway {
namespace {

constexpr std::string_view kOpenApi =
#include "openapi.yaml.inc"
    ;

constexpr Duration kReadinessTimeout = 500ms;

class Router final : public http::Handler {
 public:
  Router(const config::Config& config, const Gateway::Options& options, TokenFloors& floors,
         http::Loop& loop)
      : upstream_(config, options.client, floors, loop, options.on_silence) {}

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    const http::Request& request = exchange->request();
    if (request.path == "/healthz") return exchange->respond({.body = "ok\n"});
    if (request.path == "/readyz") return check_readiness(exchange, net::now() + kReadinessTimeout);
    if (request.path == "/openapi.yaml") {
      return exchange->respond({.body = std::string(kOpenApi)});
    }
    const std::optional method = method_for(request.path);
    if (!method) {
      return exchange->respond(refusal(http::Status::kNotFound, "no such path; see /openapi.yaml"));
    }
    if (request.method != *method) {
      http::Response response =
          refusal(http::Status::kMethodNotAllowed, fmt::format("use {} for this path", *method));
      response.headers.emplace_back("Allow", *method);
      return exchange->respond(std::move(response));
    }
    try {
      *method == "POST" ? write(exchange) : read(exchange);
    } catch (const Refusal& refused) {
      exchange->respond(response_for(refused));
    }
  }

  bool consider_large_body(const std::shared_ptr<http::Exchange>& exchange) override {
    const std::string& path = exchange->request().path;
    if (path != kAcquireGangPath && method_for_records(path) != "POST") return false;
    try {
      admit_large_body(upstream_, admit(exchange, http::Work::kNew), outcome_of_refusal(*exchange));
    } catch (const Refusal& refused) {
      exchange->respond(response_for(refused));
    }
    return true;
  }

  // An earlier attempt with the same idempotency key need not have been too slow, or one too many.
  [[nodiscard]] http::Response refusal(http::Status status, std::string_view why) const override {
    if (status == http::Status::kRequestTimeout || status >= http::Status::kInternalError) {
      return response_for(
          Refusal{{kUnavailable.name, status}, std::string(why), Outcome::kUnknown});
    }
    return response_for(Refusal{{kInvalid.name, status}, std::string(why)});
  }

 private:
  void check_readiness(const std::shared_ptr<http::Exchange>& exchange, Instant give_up_at) {
    const Instant now = net::now();
    if (upstream_.reaches_cluster(now)) return exchange->respond({.body = "ok\n"});
    if (now >= give_up_at) {
      return exchange->respond({http::Status::kUnavailable, "no frontend answers this gateway\n"});
    }
    upstream_.at(now + Reachability::kProbeInterval,
                 [=, this](Instant) { check_readiness(exchange, give_up_at); });
  }

  void read(const std::shared_ptr<http::Exchange>& exchange) {
    if (method_for_records(exchange->request().path)) {
      RecordReading reading = parse_record_read(*exchange);
      return serve_record_read(upstream_, {exchange, upstream_.admit(*exchange, http::Work::kNew)},
                               std::move(reading));
    }
    leases::Request request = parse_read(*exchange);
    Caller caller{exchange, upstream_.admit(*exchange, http::Work::kNew)};
    if (auto* watch = std::get_if<leases::ReadRange>(&request)) {
      return serve_watch(upstream_, std::move(caller), std::move(*watch));
    }
    if (const auto* gang = std::get_if<leases::ReadGang>(&request))
      return serve_gang(upstream_, caller, *gang);
    serve_read(upstream_, caller, request);
  }

  void write(const std::shared_ptr<http::Exchange>& exchange) {
    if (exchange->request().path == kAcquireGangPath) return acquire_gang(exchange);
    if (exchange->request().path == kKeepAlivePath) return keep_alive(exchange);
    if (method_for_records(exchange->request().path)) return commit(exchange);
    leases::Relay operation = parse_write(exchange->request());
    const std::optional idempotency = idempotency_of(*exchange, operation);
    if (is_cancellation(exchange->request().path)) {
      if (!idempotency)
        throw Refusal{kInvalid, "give the Idempotency-Key of the request to cancel"};
      return serve_cancel(upstream_, admit(exchange, http::Work::kUpkeep), std::move(operation),
                          *idempotency);
    }
    const bool is_upkeep = leases::traits_of(operation.operation).is_upkeep();
    serve_write(upstream_, admit(exchange, is_upkeep ? http::Work::kUpkeep : http::Work::kNew),
                std::move(operation), idempotency);
  }

  // Every attempt has another upload id, so the key stands for the commit as if it had no parts.
  void commit(const std::shared_ptr<http::Exchange>& exchange) {
    client::CommitRequest request = parse_commit(exchange->request());
    const leases::RecordWrite whole{request.space,
                                    leases::RecordWrite::Finish{{}, 0, request.encoded}};
    const std::optional idempotency = idempotency_of(*exchange, {whole, {}, request.condition});
    serve_commit(upstream_, admit(exchange, http::Work::kNew), std::move(request), idempotency);
  }

  static std::optional<Idempotency> idempotency_of(const http::Exchange& exchange,
                                                   const leases::Relay& write) {
    const std::optional header = exchange.header("Idempotency-Key");
    if (!header) return std::nullopt;
    return Idempotency(*header, write, std::chrono::system_clock::now());
  }

  // An earlier attempt with the same idempotency key may have run.
  static Outcome outcome_of_refusal(const http::Exchange& write) {
    return write.header("Idempotency-Key") ? Outcome::kUnknown : Outcome::kNotExecuted;
  }

  Caller admit(const std::shared_ptr<http::Exchange>& write, http::Work work) try {
    return {write, upstream_.admit(*write, work)};
  } catch (Refusal& refused) {
    refused.outcome = outcome_of_refusal(*write);
    throw;
  }

  static void refuse_idempotency_key(const http::Exchange& exchange, std::string_view fields) {
    if (!exchange.header("Idempotency-Key")) return;
    throw Refusal{
        kInvalid,
        fmt::format("this operation takes no Idempotency-Key; to retry it, send the same {} again",
                    fields)};
  }

  void keep_alive(const std::shared_ptr<http::Exchange>& exchange) {
    refuse_idempotency_key(*exchange, "handles");
    std::vector handles = parse_keep_alive(exchange->request());
    serve_keep_alive(upstream_, admit(exchange, http::Work::kUpkeep), std::move(handles));
  }

  void acquire_gang(const std::shared_ptr<http::Exchange>& exchange) {
    refuse_idempotency_key(*exchange, "names");
    const Caller caller{exchange, upstream_.admit(*exchange, http::Work::kNew)};
    serve_gang(upstream_, caller, parse_gang(exchange->request()));
  }

  Upstream upstream_;
};

}  // namespace

Gateway::Gateway(const config::Config& config, const http::Listen& listen, const Options& options)
    : max_connections_(http::make_room_for_connections(options.max_connections, options.threads)),
      server_(listen, {.threads = options.threads,
                       .max_connections = max_connections_,
                       .max_header_bytes = 16 << 10}) {
  server_.start(
      [&](http::Loop& loop) { return std::make_unique<Router>(config, options, floors_, loop); });
}

}  // namespace tidelock::gateway
