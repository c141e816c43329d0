#include "gateway/responses.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/actor_json.h"
#include "api/ranges.h"
#include "api/translate.h"
#include "client/holding.h"
#include "leases/operations/causes.h"
#include "leases/operations/events.h"

namespace tidelock::gateway {
namespace {

using Json = nlohmann::ordered_json;
using BadUtf8 = Json::error_handler_t;

std::string dump(const Json& json, BadUtf8 bad_utf8 = BadUtf8::replace) {
  return json.dump(-1, ' ', false, bad_utf8);
}

http::Response json_response(const Json& json, http::Status status = http::Status::kOk) {
  return {status, dump(json) + '\n', "application/json"};
}

http::Response error_response(const Refusal& refusal, const Json& details = Json::object()) {
  Json json{{"code", refusal.code.name},
            {"outcome", refusal.outcome == Outcome::kUnknown ? "unknown" : "not_executed"},
            {"error", refusal.message}};
  json.update(details);
  return json_response(json, refusal.code.status);
}

// Tokens and revisions can pass 2^53, where many JSON readers round numbers.
std::string decimal(std::uint64_t number) { return std::to_string(number); }
std::string decimal(auto ordinal) { return decimal(ordinal.value); }

void add_bytes(Json& json, const std::string& name, const Bytes& bytes) {
  if (dump(bytes) == dump(bytes, BadUtf8::ignore)) {
    json[name] = bytes;
  } else {
    json[name + "_base64"] = absl::Base64Escape(bytes);
  }
}

Json with_value(Json json, const Bytes& value) {
  add_bytes(json, "value", value);
  return json;
}

Json record_json(const leases::Record& record) {
  Json json;
  add_bytes(json, "key", record.key);
  json["exists"] = record.version != 0;
  json["revision"] = decimal(record.revision);
  json["created"] = decimal(record.created);
  json["version"] = record.version;
  return with_value(std::move(json), record.value);
}

std::string progress_event(std::uint64_t revision) {
  return fmt::format("event: progress\nid: {}\ndata: {}\n\n", revision,
                     dump({{"revision", decimal(revision)}}));
}

Json name_json(const NameInfo& lease) {
  const std::optional<std::string>& cordon = lease.cordon;
  Json holders = Json::array();
  for (const Holder& holder : lease.holders) {
    holders.push_back(with_value({{"token", decimal(holder.token)},
                                  {"remaining_ms", holder.remaining.count()},
                                  {"limit", holder.limit},
                                  {"in_transfer", holder.in_transfer},
                                  {"revoked", holder.revoked}},
                                 holder.value));
    api::add_actor(holders.back(), holder.by, holder.in_gang);
  }
  Json json{{"name", lease.name},
            {"holder_count", lease.holder_count},
            {"waiter_count", lease.waiter_count},
            {"holders", std::move(holders)}};
  if (cordon) json["cordon"] = *cordon;
  for (const Waiter& waiter : lease.waiters) {
    api::add_actor(json["waiters"].emplace_back(Json{{"place", decimal(waiter.place)}}), waiter.by);
  }
  return json;
}

struct Responder {
  std::span<const leases::Handle> won;
  Duration waited;
  std::span<const Bytes> names;

  // `waited` is by the gateway's clock, so it loses the same share to drift as the TTL does.
  [[nodiscard]] Json timed(Json json, Millis ttl) const {
    const Duration safe_for = client::validity_end({}, waited + ttl).time_since_epoch();
    json["ttl_ms"] = ttl.count();
    json["safe_for_ms"] = std::chrono::floor<Millis>(safe_for).count();
    return json;
  }
  static Json lease_json(leases::Handle handle) {
    return {{"token", decimal(handle.token)},
            {"handle", api::to_public(handle).text()},
            {"saved_handle", api::to_saved(handle).text()}};
  }

  http::Response operator()(const leases::Granted& granted) const {
    return json_response(timed(lease_json(won.front()), granted.ttl));
  }
  http::Response operator()(const leases::GrantedAll& granted) const {
    Json all = Json::array();
    for (const leases::Handle handle : won) all.push_back(lease_json(handle));
    for (std::size_t i = 0; i < std::min(won.size(), names.size()); ++i) all[i]["name"] = names[i];
    return json_response(timed({{"leases", std::move(all)}}, granted.ttl));
  }
  http::Response operator()(const leases::Renewed& renewed) const {
    return json_response(timed(Json::object(), renewed.ttl));
  }
  http::Response operator()(const leases::Released&) const { return json_response(Json::object()); }
  http::Response operator()(const leases::Transferred&) const {
    return json_response({{"ticket", api::to_public(won.front()).text()}});
  }
  http::Response operator()(const leases::HandedOff&) const {
    return json_response(Json::object());
  }
  http::Response operator()(const leases::ValueSet&) const { return json_response(Json::object()); }
  http::Response operator()(const leases::Adopted& adopted) const {
    return json_response(timed(lease_json(won.front()), adopted.ttl));
  }
  http::Response operator()(const leases::AdoptionPending& pending) const {
    return json_response({{"ticket", api::to_public(won.front()).text()},
                          {"remaining_ms", pending.remaining.count()},
                          {"retry_after_ms", pending.pause().count()}},
                         http::Status::kAccepted);
  }
  http::Response operator()(const leases::CordonState& state) const {
    return json_response({{"changed", state.changed}, {"holder_count", state.holders}});
  }
  http::Response operator()(const leases::Revoked& revoked) const {
    return json_response(
        {{"holders", revoked.holders}, {"remaining_ms", revoked.remaining.count()}});
  }
  http::Response operator()(const leases::WaitQueueCleared& cleared) const {
    return json_response({{"removed", cleared.removed}, {"left", cleared.left}});
  }
  http::Response operator()(const leases::Inspected& inspected) const {
    return json_response(name_json(api::to_public(inspected)));
  }
  http::Response operator()(const leases::Piece& piece) const {
    const Page page = api::page_in(piece);
    Json json{{"names", Json::array()}};
    for (const NameInfo& lease : page.names) json["names"].push_back(name_json(lease));
    if (page.after) json["after"] = *page.after;
    return json_response(json);
  }
  http::Response operator()(const leases::Validity& validity) const {
    return json_response(
        {{"current", validity.current}, {"remaining_ms", validity.remaining.count()}});
  }
  http::Response operator()(const leases::Busy& busy) const {
    const Json info = name_json(api::to_public(busy.lease));
    const char* why = info.contains("cordon") ? " is cordoned" : " is held or awaited by others";
    return error_response({kBusy, busy.lease.name + why}, {{"busy", info}});
  }
  http::Response operator()(const leases::Failed& failed) const {
    return error_response(refusal_for(failed));
  }
  http::Response operator()(const leases::HistoryGone& gone) const {
    return error_response(
        {kHistoryGone, "the cluster lacks the changes after that revision; watch anew, then list"},
        {{"earliest", decimal(gone.earliest)}, {"newest", decimal(gone.newest)}});
  }
  http::Response operator()(const leases::Committed& done) const {
    return json_response({{"revision", decimal(done.revision)}, {"deleted", done.deleted}});
  }
  http::Response operator()(const leases::GuardFailed& failed) const {
    return error_response({kConflict, "a record is not as the request expects; read it again"},
                          {{"guard", failed.guard}});
  }
  http::Response operator()(const leases::CommitDeferred&) const {
    return error_response(over_rate());
  }
  http::Response operator()(const auto&) const { return error_response(unexpected_answer()); }
};

}  // namespace

Refusal refusal_for(const leases::Failed& failed) {
  using Reason = leases::Failed::Reason;
  switch (failed.reason) {
    case Reason::kInvalid:
      return {leases::needs_finalize(failed) ? kUnavailable : kInvalid, failed.message};
    case Reason::kGone:
      return {kGone, failed.message};
    case Reason::kRevoked:
      return {kRevoked, failed.message};
    case Reason::kConditionFailed:
      return {kConditionFailed, failed.message};
    case Reason::kFull:
      return {kFull, failed.message};
    case Reason::kDenied:  // Any cause but a missing right is a key that is out of force.
      return {cause_of(failed) == leases::Cause::kOther ? kDenied : kUnauthenticated,
              failed.message};
    default:
      return {kUnavailable, failed.message, Outcome::kUnknown};
  }
}

Refusal refusal_for(leases::KeyRefused refused) {
  if (refused.reason == leases::KeyRefused::Reason::kReused) {
    return {kKeyReused,
            "this Idempotency-Key was used for another request; make a new one for each"};
  }
  return {kKeyTooOld,
          "the cluster no longer has the results for keys of this time, so it cannot tell whether "
          "this request was executed; it will not be executed now",
          Outcome::kUnknown};
}

http::Response response_for(const Refusal& refusal) { return error_response(refusal); }

http::Response kept_response(const std::vector<bool>& kept) {
  return json_response({{"kept", kept}});
}

http::Response waiters_response(const leases::Inspected& inspected) {
  Json json = name_json(api::to_public(inspected));
  json.emplace("waiters", Json::array());  // Unless it has some.
  return json_response(json);
}

http::Response response_for(const Gang& gang) {
  Json members = Json::array();
  for (const auto& [name, token] : gang.members)
    members.push_back({{"name", name}, {"token", decimal(token)}});
  Json json{{"name", gang.name}, {"token", decimal(gang.token)}, {"ready", gang.ready}};
  json["members"] = std::move(members);
  return json_response(json);
}

http::Response response_for(const leases::Result& result, std::span<const leases::Handle> won,
                            Duration waited, std::span<const Bytes> names) {
  // A native client of the same principal could have recorded any result under an idempotency key.
  const bool needs_handle = std::holds_alternative<leases::Granted>(result) ||
                            std::holds_alternative<leases::Adopted>(result) ||
                            std::holds_alternative<leases::AdoptionPending>(result) ||
                            std::holds_alternative<leases::Transferred>(result);
  if (needs_handle && won.empty()) return error_response(unexpected_answer());
  return std::visit(Responder{won, waited, names}, result);
}

http::Response response_for(const leases::Record& record) {
  return json_response(record_json(record));
}

http::Response response_for(const client::RecordList& list) {
  Json records = Json::array();
  for (const leases::Record& record : list.records) records.push_back(record_json(record));
  Json json{{"revision", decimal(list.at)}, {"more", list.more}};
  json["records"] = std::move(records);
  return json_response(json);
}

http::Response start_of_events(std::string events) {
  return {http::Status::kOk, std::move(events), "text/event-stream", {{"X-Accel-Buffering", "no"}}};
}

// A stream can break after any event, and is resumed after a revision. So a commit is one event.
std::string events_for(const client::RecordList& changes) {
  if (changes.records.empty()) return progress_event(changes.at.value);
  std::string events;
  for (auto next = changes.records.begin(); next != changes.records.end();) {
    const leases::RecordRevision revision = next->revision;
    Json json{{"revision", decimal(revision)}};
    for (; next != changes.records.end() && next->revision == revision; ++next) {
      json["changes"].push_back(record_json(*next));
    }
    events += fmt::format("event: commit\nid: {}\ndata: {}\n\n", revision.value, dump(json));
  }
  return events;
}

std::string events_for(const Changes& changes) {
  if (changes.changes.empty()) return progress_event(changes.through);
  std::string events;
  for (const Change& change : changes.changes) {
    Json json{{"revision", decimal(change.revision)},
              {"kind", name(static_cast<leases::Event>(change.kind))},
              {"name", change.name},
              {"token", decimal(change.token)}};
    if (change.replaces != 0) json["replaces"] = decimal(change.replaces);
    api::add_actor(json, change.by, change.in_gang);
    events += fmt::format("event: change\nid: {}\ndata: {}\n\n", change.revision,
                          dump(with_value(std::move(json), change.value)));
  }
  return events;
}

std::string events_for(const Page& holders) {
  std::string events = holders.names.empty() ? ": loading\n\n" : "";
  for (const NameInfo& info : holders.names) {
    events += fmt::format("event: holders\ndata: {}\n\n", dump(name_json(info)));
  }
  return events;
}

std::string loaded_event(leases::Revision revision, leases::Revision exact_from) {
  return fmt::format("event: loaded\nid: {}\ndata: {}\n\n", revision.value,
                     dump({{"revision", decimal(revision)}, {"exact_from", decimal(exact_from)}}));
}

std::string error_event(const http::Response& error) {
  return fmt::format("event: error\ndata: {}\n", error.body);
}

}  // namespace tidelock::gateway
