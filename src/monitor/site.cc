#include "monitor/site.h"

#include "monitor/metrics.h"
#include "monitor/page_data.h"

namespace tidelock::monitor {
namespace {

constexpr Duration kStaleAfter = 10 * Lookout::kInterval;
constexpr std::size_t kReporters = 4;
constexpr std::size_t kSearchers = 16;
constexpr Rate kSearches{.per_second = 10, .burst = 20};  // For each principal.
constexpr Duration kSearchTime = 4s;  // From its arrival. The page waits for five seconds.

using enum http::Status;

struct Asset {
  std::string_view path;
  const char* type;
  std::string_view text;
};

// clang-format off
constexpr std::array<Asset, 4> kAssets{{
    {"/", "text/html; charset=utf-8",
#include "page/index.html.inc"
    }, {"/page.css", "text/css; charset=utf-8",
#include "page/page.css.inc"
    }, {"/page.js", "text/javascript; charset=utf-8",
#include "page/page.js.inc"
    }, {"/charts.js", "text/javascript; charset=utf-8",
#include "page/charts.js.inc"
    }}};
// clang-format on

// A lease's value may be any bytes.
http::Response json_answer(const nlohmann::ordered_json& json) {
  return {kOk, json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
          "application/json"};
}

// For supervisors and load balancers, which have no pass, so each tells one bit.
std::optional<bool> check(std::string_view path, const Sighting& sighting) {
  if (path == "/healthz") return true;
  if (path == "/readyz") return sighting.ready();
  if (path == "/readyz/all") return sighting.ready() && sighting.status.healthy();
  for (const server::Member member : server::members_of(sighting.config)) {
    if (path != "/readyz/" + member.label()) continue;
    using enum server::Member::Role;
    if (member.role == kProxy) return sighting.status.in_service(member);
    if (member.role == kReplica) return sighting.status.votes(member.index);
    if (member.role == kSequencer) {
      return sighting.status.sequencer_ready(member.index) && !sighting.status.failed_probe(member);
    }
    return sighting.status.process(member) != nullptr;
  }
  return std::nullopt;
}

template <class T>
http::Response answer_with(Result<T> found) {
  if (found) return json_answer(found_json(found.value()));
  const Failure& failure = found.failure();
  if (failure.code == Failure::Code::kDenied) return {kForbidden, failure.message + "\n"};
  if (failure.code == Failure::Code::kInvalid) return {kBadRequest, failure.message + "\n"};
  return {kUnavailable, failure.message + "\n"};
}

// `text` is a name if its history is wanted, and otherwise a prefix.
http::Response answer_search(bool wants_history, const std::string& text, const Viewer& viewer,
                             const Sighting& sighting, Instant deadline) {
  if (!sighting.ready()) return {kUnavailable, "the cluster is not serving\n"};
  if (net::now() >= deadline) return {kUnavailable, "earlier searches took too long\n"};
  return wants_history ? answer_with(holders_of(text, viewer, sighting, deadline))
                       : answer_with(search(text, viewer, sighting, deadline));
}

}  // namespace

std::optional<http::Response> answer_anybody(const http::Request& request,
                                             const Sighting& sighting) {
  if (request.method != "GET" && request.method != "HEAD") {
    return {{kMethodNotAllowed, "nothing can be changed here; use GET\n"}};
  }
  const auto* asset = std::ranges::find(kAssets, request.path, &Asset::path);
  if (asset != kAssets.end()) return {{kOk, std::string(asset->text), asset->type}};

  if (net::now() - sighting.at > kStaleAfter) {
    return {{kUnavailable, "the monitor has stopped looking at the cluster; restart it\n"}};
  }
  if (const std::optional<bool> good = check(request.path, sighting)) {
    return *good ? http::Response{kOk, "ok\n"}
                 : http::Response{kUnavailable, "not ready; see `tidelock status`\n"};
  }
  if (request.path != "/metrics" && request.path != "/api/overview" &&
      request.path != "/api/leases" && request.path != "/api/history") {
    return {{kNotFound, "try /, /metrics, /healthz, /readyz, /readyz/all or /readyz/replica-0\n"}};
  }
  return std::nullopt;
}

Site::Site(const Lookout& lookout, http::Loop& loop)
    : lookout_(lookout), reporters_(loop, kReporters), searchers_(loop, kSearchers) {}

http::Response Site::refusal(http::Status status, std::string_view why) const {
  return {status, std::string(why) + '\n'};
}

void Site::handle(std::shared_ptr<http::Exchange> exchange) {
  const http::Request& request = exchange->request();
  const std::shared_ptr sighting = lookout_.latest();
  if (std::optional response = answer_anybody(request, *sighting)) {
    return exchange->respond(std::move(*response));
  }
  const std::optional<Viewer> viewer = identify(request.bearer, *sighting, wall_time());
  if (!viewer) {
    return exchange->respond(refusal(
        kUnauthorized,
        "this needs a pass that has not expired, from a key in force; see `tidelock pass`"));
  }
  if (viewer->scope == Pass::Scope::kMetrics && request.path != "/metrics") {
    return exchange->respond(refusal(kUnauthorized, "this pass is only for /metrics"));
  }
  serve(std::move(exchange), *viewer, sighting);
}

void Site::serve(std::shared_ptr<http::Exchange> exchange, const Viewer& viewer,
                 const std::shared_ptr<const Sighting>& sighting) {
  const http::Request& request = exchange->request();
  const Instant now = net::now();
  Share& share = share_of(viewer, now);
  const http::Work work = viewer.is_operator() ? http::Work::kUpkeep : http::Work::kNew;
  if (request.path == "/metrics") {
    return reporters_.run(std::move(exchange), share.party, work, [=] {
      return http::Response{kOk, metrics_text(*sighting, viewer), "text/plain; version=0.0.4"};
    });
  }
  if (request.path == "/api/overview") {
    return reporters_.run(std::move(exchange), share.party, work,
                          [=] { return json_answer(overview_json(*sighting, viewer)); });
  }
  if (!share.searches.admit(kSearches, now)) {
    return exchange->respond(
        refusal(kTooManyRequests, "too many searches at once; try again in a moment"));
  }
  const bool wants_history = request.path == "/api/history";
  const auto given = request.query.find(wants_history ? "name" : "prefix");
  const std::string text = given == request.query.end() ? "" : given->second;
  searchers_.run(std::move(exchange), share.party, work, [=] {
    return answer_search(wants_history, text, viewer, *sighting, now + kSearchTime);
  });
}

Site::Share& Site::share_of(const Viewer& viewer, Instant now) {
  std::erase_if(shares_, [now](const auto& entry) {
    return entry.second.party.use_count() == 1 && entry.second.searches.full_at <= now;
  });
  return shares_[leases::principal_of(viewer.credential)];
}

}  // namespace tidelock::monitor
