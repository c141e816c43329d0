#include "cli/cluster/held_commits.h"

#include <algorithm>
#include <array>

#include "cli/records/record_json.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

Json range_json(Json json, const leases::KeyRange& keys) {
  add_bytes(json, "key", keys.from);
  if (keys.end) add_bytes(json, "end", *keys.end);
  return json;
}

Json change_json(const leases::Commit::Change& change) {
  const auto* put = std::get_if<leases::Commit::Put>(&change);
  if (put == nullptr) {
    return range_json({{"change", "delete"}}, std::get<leases::Commit::Delete>(change).keys);
  }
  Json json = range_json({{"change", "put"}}, {put->key});
  add_bytes(json, "value", put->value);
  if (put->anchor != leases::AnchorId{}) json["anchor"] = put->anchor.value;
  return json;
}

std::string sender(nopaxos::Credential key, const std::vector<leases::Principal>& accounts) {
  if (key == leases::kOperator) return std::string(leases::kOperatorsName);
  const auto account = std::ranges::find(accounts, leases::principal_of(key), [](auto& one) {
    return leases::principal_of(one.credential);
  });
  return account != accounts.end() ? account->name : "";
}

Json commit_json(const leases::DoubtedCommit& doubted,
                 const std::vector<leases::Principal>& accounts) {
  constexpr std::array kKinds{"commit", "snapshot"};
  Json json{{"kind", kKinds.at(static_cast<std::size_t>(doubted.found_in))},
            {"space", doubted.space}};
  if (doubted.found_in == leases::FoundIn::kLog) json["principal"] = sender(doubted.by, accounts);
  if (const auto& held = doubted.condition) {
    json["if_held"] = {{"name", held->name}, {"token", held->token.value}};
  }
  if (!doubted.commit) {
    json["lacks_parts"] = true;
    return json;
  }
  for (const auto& [keys, count, revision] : doubted.commit->guards) {
    json["guards"].push_back(range_json({{"count", count}, {"revision", revision.value}}, keys));
  }
  for (const auto& change : doubted.commit->changes) json["changes"].push_back(change_json(change));
  return json;
}

}  // namespace

std::string held_commits_file(std::uint64_t loss) {
  return fmt::format("held-commits-{}.jsonl", loss);
}

Json space_change_json(const leases::RecordWrite& change) {
  Json json{{"kind", "remove-space"}, {"space", change.space}};
  if (const auto* add = std::get_if<leases::RecordWrite::Add>(&change.step)) {
    json.update(
        {{"kind", "add-space"}, {"max_bytes", add->quota.bytes}, {"rate", add->quota.rate}});
  } else if (const auto* set = std::get_if<leases::RecordWrite::Set>(&change.step)) {
    json["kind"] = "set-space";
    if (set->bytes) json["max_bytes"] = *set->bytes;
    if (set->rate) json["rate"] = *set->rate;
  }
  return json;
}

std::optional<std::filesystem::path> save_held_commits(std::span<const leases::Tail> tails,
                                                       std::uint64_t loss) {
  std::string lines;
  for (const auto& [principal, time] : leases::doubted_rival_times(tails)) {
    const Json line{{"kind", "rival-time"}, {"name", principal}, {"time_ms", time.count()}};
    lines += line.dump() + '\n';
  }
  for (const leases::RecordWrite& change : leases::doubted_space_changes(tails)) {
    lines += space_change_json(change).dump() + '\n';
  }
  for (const leases::DoubtedCommit& commit : leases::doubted_commits(tails)) {
    lines += commit_json(commit, tails.front().accounts).dump() + '\n';
  }
  if (lines.empty()) return std::nullopt;
  const std::filesystem::path file = std::filesystem::absolute(held_commits_file(loss));
  seal::write_key_file(file, lines);  // Values may be secrets, and this may be their only copy.
  return file;
}

}  // namespace tidelock::cli
