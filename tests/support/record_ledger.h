// The rules of records, written a second time and as plainly as can be. It follows the writes and
// their results, keeps every revision of every space, and says where a result is wrong.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "leases/operations.h"
#include "wire/codec.h"

namespace tidelock::support {

class RecordLedger {
 public:
  using Record = leases::Record;
  using Revision = leases::RecordRevision;
  using Wrong = std::optional<std::string_view>;  // The rule that was broken.

  // Each write once, in the order of the log, unless its condition or its rights refused it.
  [[nodiscard]] Wrong on_write(const leases::RecordWrite& write, const leases::Result& result) {
    using leases::RecordWrite;
    if (const auto* spaces = std::get_if<leases::Spaces>(&result)) {
      const leases::SpaceInfo& told = spaces->spaces.at(0);
      if (std::holds_alternative<RecordWrite::Add>(write.step)) {
        spaces_[write.space] = {.revision = told.revision};
      }
      Space& space = spaces_.at(write.space);
      space.quota = told.quota.bytes;
      const bool agrees = told.revision == space.revision && told.records == space.live.size() &&
                          told.live_bytes == bytes_of(space.live);
      return agrees ? Wrong{} : "a space's totals are those of its records";
    }
    if (const auto* stage = std::get_if<RecordWrite::Stage>(&write.step)) {
      if (std::holds_alternative<leases::PartStaged>(result))
        parts_[{write.space, stage->upload, stage->index}] = stage->part;
    }
    const auto* finish = std::get_if<RecordWrite::Finish>(&write.step);
    if (finish == nullptr || std::holds_alternative<leases::CommitDeferred>(result)) return {};
    const auto* failed = std::get_if<leases::Failed>(&result);
    if (failed != nullptr && failed->reason != leases::Failed::Reason::kFull) return {};
    Bytes encoded;
    for (unsigned index = 0; index < finish->parts; ++index) {
      const auto part = parts_.extract({write.space, finish->upload, index});
      if (!part) return "a part is used once, and only after it was staged";
      encoded += part.mapped();
    }
    return on_commit(spaces_.at(write.space),
                     wire::decode<leases::Commit>(encoded + finish->rest).value(), result);
  }

  [[nodiscard]] Revision revision(const Bytes& space) const { return spaces_.at(space).revision; }

  [[nodiscard]] std::vector<Record> list(const Bytes& space, const leases::KeyRange& keys,
                                         Revision at) const {
    Live live;
    for (const Record& change : changes(space, keys, {}, at)) apply(live, change);
    std::vector<Record> records;
    for (const auto& [key, record] : live) records.push_back(record);
    return records;
  }

  [[nodiscard]] std::vector<Record> changes(const Bytes& space, const leases::KeyRange& keys,
                                            Revision after, Revision through) const {
    std::vector<Record> found;
    for (const Record& change : spaces_.at(space).changes) {
      if (change.revision > after && change.revision <= through && is_in(keys, change.key))
        found.push_back(change);
    }
    return found;
  }

 private:
  using Live = std::map<Bytes, Record>;
  struct Space {
    Revision revision;
    std::uint64_t quota = 0;
    Live live;
    std::vector<Record> changes;
  };

  static bool is_in(const leases::KeyRange& keys, const Bytes& key) {
    if (!keys.end) return key == keys.from;
    return key >= keys.from && (keys.end->empty() || key < *keys.end);
  }
  static void apply(Live& live, const Record& change) {
    live.erase(change.key);
    if (change.version != 0) live[change.key] = change;
  }
  static std::uint64_t bytes_of(const Live& live) {
    std::uint64_t bytes = 0;
    for (const auto& [key, record] : live) bytes += 256 + key.size() + record.value.size();
    return bytes;
  }
  static bool holds(const leases::Commit::Guard& guard, const Live& live) {
    std::size_t count = 0;
    for (const auto& [key, record] : live) {
      if (!is_in(guard.keys, key)) continue;
      if (record.revision > guard.revision) return false;
      ++count;
    }
    return count == guard.count;
  }

  static std::vector<Record> changes_of(const leases::Commit& commit, Revision at, Live& live) {
    std::vector<Record> made;
    for (const leases::Commit::Change& change : commit.changes) {
      const std::size_t first = made.size();
      if (const auto* put = std::get_if<leases::Commit::Put>(&change)) {
        const Record old = live.contains(put->key) ? live.at(put->key) : Record{.created = at};
        made.push_back({put->key, at, old.created, old.version + 1, put->value});
      } else {
        for (const auto& [key, record] : live) {
          if (is_in(std::get<leases::Commit::Delete>(change).keys, key)) made.push_back({key, at});
        }
      }
      for (std::size_t i = first; i < made.size(); ++i) apply(live, made[i]);
    }
    return made;
  }

  static Wrong on_commit(Space& space, const leases::Commit& commit, const leases::Result& result) {
    const auto broken = std::ranges::find_if_not(
        commit.guards, [&](const auto& guard) { return holds(guard, space.live); });
    const auto* refused = std::get_if<leases::GuardFailed>(&result);
    if (broken != commit.guards.end() || refused != nullptr) {
      const bool agrees = broken != commit.guards.end() && refused != nullptr &&
                          refused->guard == broken - commit.guards.begin();
      return agrees ? Wrong{} : "a commit fails at the first guard that does not hold";
    }
    const auto* done = std::get_if<leases::Committed>(&result);
    Live live = space.live;
    const std::vector made =
        changes_of(commit, done != nullptr ? done->revision : Revision{}, live);
    const bool fits = bytes_of(live) <= std::max(space.quota / 2, bytes_of(space.live));
    if (fits != (done != nullptr)) return "a commit is refused just when it passes the quota";
    if (done == nullptr) return {};
    if (done->before != space.revision) return "a commit follows the one before";
    if (made.empty() ? done->revision != done->before : done->revision <= done->before)
      return "a commit has a new revision just when it changes something";
    if (done->deleted != std::ranges::count(made, 0U, &Record::version))
      return "a commit counts what it deletes";
    space.revision = done->revision;
    space.live = std::move(live);
    space.changes.insert(space.changes.end(), made.begin(), made.end());
    return {};
  }

  std::map<Bytes, Space> spaces_;
  std::map<std::tuple<Bytes, leases::UploadId, unsigned>, Bytes> parts_;
};

}  // namespace tidelock::support
