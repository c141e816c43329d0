#include "monitor/page_data.h"

#include "api/actor_json.h"
#include "monitor/status_view.h"

namespace tidelock::monitor {
namespace {

using Json = nlohmann::ordered_json;

Json millis(std::optional<Duration> duration) {
  return duration ? Json(static_cast<double>(*duration / 1us) / 1000) : Json();
}

Json to_json(const Sample& sample) {
  return {{"at", sample.at.time_since_epoch().count()},
          {"serving", sample.serving},
          {"requests", std::llround(sample.requests)},
          {"leader_gaps", std::llround(sample.leader_gaps)},
          {"follower_gaps", std::llround(sample.follower_gaps)},
          {"noops", std::llround(sample.noops)},
          {"median_ms", millis(sample.median)},
          {"p99_ms", millis(sample.p99)}};
}

Json to_json(const Incident& incident) {
  constexpr std::array kKinds{"failover", "trouble", "recovery"};
  return {{"at", incident.at.time_since_epoch().count()},
          {"kind", kKinds.at(static_cast<std::size_t>(incident.kind))},
          {"text", incident.text}};
}

Json to_json(const Holder& holder) {
  return {{"token", holder.token},
          {"remaining_ms", holder.remaining.count()},
          {"in_transfer", holder.in_transfer},
          {"revoked", holder.revoked},
          {"value", holder.value}};
}

Json array_of(const auto& items) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(to_json(item));
  return array;
}

}  // namespace

Json overview_json(const Sighting& sighting, const Viewer& viewer) {
  const Busiest busiest = busiest_in(sighting.status, sighting.principals);
  return {{"cluster_id", sighting.config.cluster_id},
          {"viewer", {{"name", viewer.name}, {"readable", viewer.readable}}},
          {"ready", sighting.ready()},
          {"status", status_json(sighting.status, sighting.config)},
          {"busiest", viewer.is_operator() ? busiest_json(busiest) : Json()},
          {"samples", array_of(sighting.history.samples())},
          {"incidents", array_of(sighting.history.incidents())}};
}

Json found_json(const Found& found) {
  Json names = Json::array();
  for (const NameInfo& info : found.names) {
    names.push_back({{"name", info.name},
                     {"holder_count", info.holder_count},
                     {"waiter_count", info.waiter_count},
                     {"holders", array_of(info.holders)}});
    for (std::size_t i = 0; i < info.holders.size(); ++i) {
      api::add_actor(names.back()["holders"][i], info.holders[i].by, info.holders[i].in_gang);
    }
    for (const Waiter& waiter : info.waiters) {
      api::add_actor(names.back()["waiters"].emplace_back(Json::object()), waiter.by);
    }
    if (info.cordon) names.back()["cordon"] = *info.cordon;
  }
  return {{"names", std::move(names)}, {"more", found.more}};
}

Json found_json(const std::vector<trail::Tenure>& tenures) {
  Json holders = Json::array();
  for (const trail::Tenure& tenure : tenures) holders.push_back(tenure.json());
  return {{"holders", std::move(holders)}};
}

}  // namespace tidelock::monitor
