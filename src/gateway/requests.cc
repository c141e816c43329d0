#include "gateway/requests.h"

#include <algorithm>
#include <array>

#include "gateway/fields.h"
#include "gateway/record_requests.h"
#include "leases/admission/validation.h"
#include "leases/operations/relay.h"
#include "leases/streams/streams.h"

namespace tidelock::gateway {
namespace {

template <class Parsed>
struct Route {
  std::string_view path;
  Parsed (*parse)(Fields&);
};

constexpr std::string_view kCancelAcquire = "/v1/cancel-acquire";
constexpr std::string_view kCancelPreempt = "/v1/cancel-preempt";

using Posted = leases::LeaseOperation;

Posted acquire_in(Fields& in) {
  return leases::Acquire{in.text("name"), {}, in.terms(), in.wait()};
}

Posted preempt_in(Fields& in) {
  return leases::Preempt{{in.text("name"), {}, in.terms(), in.wait(leases::Limits{}.max_wait)},
                         in.victim()};
}

constexpr auto kWrites = std::to_array<Route<Posted>>({
    {"/v1/renew",
     [](Fields& in) -> Posted {
       return leases::Renew{in.handle("handle"), in.millis("ttl_ms", {})};
     }},
    {"/v1/acquire", acquire_in},
    {kCancelAcquire, acquire_in},
    {"/v1/release", [](Fields& in) -> Posted { return leases::Release{in.handle("handle")}; }},
    {"/v1/acquire-all", [](Fields& in) -> Posted { return in.acquire_all(); }},
    {"/v1/transfer", [](Fields& in) -> Posted { return leases::Transfer{in.handle("handle")}; }},
    {"/v1/redeem",
     [](Fields& in) -> Posted {
       return leases::Redeem{in.handle("ticket"), {}, in.ttl(), in.value()};
     }},
    {"/v1/revoke",
     [](Fields& in) -> Posted {
       return leases::Revoke{in.text("name"), in.victim()};
     }},
    {"/v1/revoke-waiters",
     [](Fields& in) -> Posted { return leases::ClearWaitQueue{in.text("name")}; }},
    {"/v1/hand-off", [](Fields& in) -> Posted { return leases::HandOff{in.handle("handle")}; }},
    {"/v1/adopt", [](Fields& in) -> Posted { return in.adoption(); }},
    {"/v1/set-value",
     [](Fields& in) -> Posted {
       return leases::SetValue{in.handle("handle", /*may_be_saved=*/true), in.value()};
     }},
    {"/v1/cordon",
     [](Fields& in) -> Posted {
       return leases::Cordon{in.text("name"), in.optional_text("reason").value_or("")};
     }},
    {"/v1/uncordon", [](Fields& in) -> Posted { return leases::Uncordon{in.text("name")}; }},
    {"/v1/preempt", preempt_in},
    {kCancelPreempt, preempt_in},
});

constexpr auto kReads = std::to_array<Route<leases::Request>>({
    {"/v1/get", [](Fields& in) -> leases::Request { return leases::Inspect{in.name_and_after()}; }},
    {"/v1/waiters",
     [](Fields& in) -> leases::Request {
       return leases::Inspect{in.name_and_after(), /*only_waiters=*/true};
     }},
    {"/v1/gang", [](Fields& in) -> leases::Request { return leases::ReadGang{in.text("name")}; }},
    {"/v1/list",
     [](Fields& in) -> leases::Request {
       return leases::List{in.optional_text("prefix").value_or(""),
                           in.optional_text("after").value_or("")};
     }},
    {"/v1/validate",
     [](Fields& in) -> leases::Request {
       return leases::Validate{in.text("name"), {parse_decimal("token", in.text("token"))}};
     }},
    {"/v1/watch",
     [](Fields& in) -> leases::Request {
       leases::ReadRange range{.prefix = in.optional_text("prefix").value_or("")};
       const std::optional after = in.ordinal<leases::Revision>("after");
       const std::string initial = in.optional_text("initial").value_or("false");
       if (initial != "true" && initial != "false") invalid("initial must be true or false");
       if (initial == "true" && after) invalid("give initial or after, but not both");
       if (initial == "true") range.subject = leases::Subject::kHolders;
       if (after) range.after = leases::position_of(*after);
       return range;
     }},
});

template <class Parsed, std::size_t kCount>
const Route<Parsed>* route_in(const std::array<Route<Parsed>, kCount>& routes,
                              std::string_view path) {
  const auto* found = std::ranges::find(routes, path, &Route<Parsed>::path);
  return found == routes.end() ? nullptr : found;
}

void require_valid(const auto& parsed, const Fields& rest) {
  rest.require_no_more();
  if (const auto problem = leases::find_problem(parsed, leases::kWidestLimits))
    invalid("{}", *problem);
}

}  // namespace

const std::string_view kAcquireGangPath = "/v1/acquire-gang";
const std::string_view kKeepAlivePath = "/v1/keep-alive";

bool is_cancellation(std::string_view path) {
  return path == kCancelAcquire || path == kCancelPreempt;
}

std::optional<std::string_view> method_for(std::string_view path) {
  if (route_in(kWrites, path) != nullptr || path == kAcquireGangPath || path == kKeepAlivePath)
    return "POST";
  if (route_in(kReads, path) != nullptr) return "GET";
  return method_for_records(path);
}

leases::Relay parse_write(const http::Request& request) {
  Fields fields = fields_of_post(request);
  leases::Operation write = leases::Relay{
      route_in(kWrites, request.path)->parse(fields), {}, fields.condition(), request.peer};
  require_valid(write, fields);
  return std::get<leases::Relay>(std::move(write));
}

std::vector<leases::Handle> parse_keep_alive(const http::Request& request) {
  Fields fields = fields_of_post(request);
  std::vector handles = fields.handles(leases::kSeats);
  fields.require_no_more();
  return handles;
}

client::GangRequest parse_gang(const http::Request& request) {
  Fields fields = fields_of_post(request);
  client::GangRequest gang{
      fields.handle("handle", /*may_be_saved=*/true), {}, fields.wait(), fields.condition()};
  std::vector<Bytes> names;
  for (auto& member : fields.members()) names.push_back(std::move(member.name));
  if (const leases::Problem problem = plan_gang(std::move(names), gang.plan))
    invalid("{}", *problem);
  require_valid(on_condition(gang.condition, leases::GangStep{.step = leases::GangStep::Confirm{}}),
                fields);
  return gang;
}

leases::Request parse_read(const http::Exchange& exchange) {
  Fields fields = fields_of_get(exchange.request());
  leases::Request read = route_in(kReads, exchange.request().path)->parse(fields);
  require_valid(read, fields);
  // An EventSource reconnects with its first URL, and says in this header how far it got.
  if (auto* watch = std::get_if<leases::ReadRange>(&read)) {
    if (const std::optional last = exchange.header("Last-Event-ID")) {
      watch->subject = leases::Subject::kChanges;
      watch->after = leases::position_of({parse_decimal("Last-Event-ID", *last)});
    }
  }
  return read;
}

}  // namespace tidelock::gateway
