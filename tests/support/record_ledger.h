// The rules of records, written a second time and as plainly as can be. It follows the writes and
// their results, keeps every revision of every space, and says where a result is wrong.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "leases/operations/failures.h"
#include "leases/operations/operations.h"
#include "wire/codec.h"

namespace tidelock::support {

class RecordLedger {
 public:
  using Record = leases::Record;
  using Revision = leases::RecordRevision;
  using Wrong = std::optional<std::string_view>;  // The rule that was broken.

  using Read = std::function<leases::Result(const leases::RecordRead&)>;

  // Before a slot's writes. These are lease times.
  void begin_slot(Duration now, Duration horizon) {
    before_ = std::exchange(now_, now);
    horizon_ = horizon;
  }

  // Each write once, in the order of the log, unless its condition or its rights refused it.
  [[nodiscard]] Wrong on_write(const leases::RecordWrite& write, const leases::Result& result) {
    using leases::RecordWrite;
    if (const auto* spaces = std::get_if<leases::Spaces>(&result)) {
      const leases::SpaceInfo& told = spaces->spaces.at(0);
      if (std::holds_alternative<RecordWrite::Add>(write.step)) {
        spaces_[write.space] = {.revision = told.revision};
      }
      Space& space = spaces_.at(write.space);
      if (told.floor == space.revision)
        space.revision = std::max(space.revision, told.revision);  // It rises above its floor.
      space.quota = told.quota.bytes;
      const bool agrees = told.revision == space.revision && told.records == space.live.size() &&
                          told.live_bytes == bytes_of(space, space.live);
      return agrees ? Wrong{} : "a space's totals are those of its records";
    }
    if (const auto* stage = std::get_if<RecordWrite::Stage>(&write.step)) {
      if (std::holds_alternative<leases::PartStaged>(result))
        parts_[{write.space, stage->upload, stage->index}] = stage->part;
    }
    if (std::holds_alternative<leases::CommitDeferred>(result)) return {};
    const auto* failed = std::get_if<leases::Failed>(&result);
    if (failed != nullptr &&
        (failed->reason != leases::Failed::Reason::kFull || leases::is_quarantined(*failed))) {
      return {};
    }
    if (const auto* grant = std::get_if<RecordWrite::GrantAnchor>(&write.step))
      return on_grant(spaces_.at(write.space), *grant, result);
    if (const auto* renew = std::get_if<RecordWrite::RenewAnchors>(&write.step))
      return on_renewal(spaces_.at(write.space), *renew, result);
    if (const auto* revoke = std::get_if<RecordWrite::RevokeAnchor>(&write.step))
      return on_revocation(spaces_.at(write.space), revoke->id, result);
    const auto* finish = std::get_if<RecordWrite::Finish>(&write.step);
    if (finish == nullptr) return {};
    Bytes encoded;
    for (unsigned index = 0; index < finish->parts; ++index) {
      const auto part = parts_.extract({write.space, finish->upload, index});
      if (!part) return "a part is used once, and only after it was staged";
      encoded += part.mapped();
    }
    return on_commit(spaces_.at(write.space),
                     wire::decode<leases::Commit>(encoded + finish->rest).value(), result);
  }

  // After a slot's writes. It learns from the machine which anchors have expired, and gives the
  // revisions of their ends to `drawn`. An anchor may be there for `slack` once it is due.
  [[nodiscard]] Wrong end_slot(const Read& read, Duration slack, std::vector<Revision>& drawn) {
    for (auto& [name, space] : spaces_) {
      if (space.anchors.empty()) continue;
      std::vector<leases::AnchorId> ended;
      for (auto& [id, anchor] : space.anchors) {
        const auto shown =
            std::get<leases::Anchors>(read({name, leases::RecordRead::ListAnchors{id, true}}));
        if (anchor.deadline > horizon_) anchor.last_not_due = now_;
        if (shown.anchors.empty()) {
          if (anchor.deadline > horizon_) return "an anchor lasts until the horizon";
          ended.push_back(id);
        } else if (anchor.last_not_due + slack < before_) {
          return "an anchor that is not renewed ends";
        } else if (wire::encode(shown.anchors) != wire::encode(std::vector{describe(space, id)})) {
          return "an anchor is shown with its time and its records";
        }
      }
      // The expiries were the slot's last revisions, and each made one unless it had no record.
      std::erase_if(ended, [&](leases::AnchorId id) {
        return deletion_of(space, id).changes.empty() && space.anchors.erase(id) == 1;
      });
      if (ended.empty()) continue;
      const auto page = read({name, leases::RecordRead::Changes{{"", 0}, space.revision}});
      const auto* slice = std::get_if<leases::RecordSlice>(&page);
      if (slice == nullptr) return "the history has a slot's expiries";
      std::map<Revision, Bytes> first_keys;
      wire::decode_each<ByteView>(slice->bytes, [&](ByteView encoded) {
        const Record change = wire::decode<Record>(encoded).value();
        first_keys.try_emplace(change.revision, change.key);
      });
      if (first_keys.size() != ended.size()) return "each expiry is one revision";
      for (const auto& [revision, key] : first_keys) {
        const leases::AnchorId id = space.live.at(key).anchor;
        if (std::ranges::count(ended, id) != 1)
          return "only an anchor's end deletes records by itself";
        const auto deleted = static_cast<std::uint32_t>(deletion_of(space, id).changes.size());
        if (auto wrong =
                on_revocation(space, id, leases::Committed{space.revision, revision, deleted}))
          return wrong;
        drawn.push_back(revision);
      }
    }
    std::ranges::sort(drawn);
    return {};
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
  struct Anchor {
    leases::Millis ttl{};
    Duration deadline{};
    Duration last_not_due{};
  };
  struct Space {
    Revision revision;
    std::uint64_t quota = 0;
    Live live;
    std::vector<Record> changes;
    std::map<leases::AnchorId, Anchor> anchors;
  };

  static bool is_in(const leases::KeyRange& keys, const Bytes& key) {
    if (!keys.end) return key == keys.from;
    return key >= keys.from && (keys.end->empty() || key < *keys.end);
  }
  static void apply(Live& live, const Record& change) {
    live.erase(change.key);
    if (change.version != 0) live[change.key] = change;
  }
  static std::uint64_t bytes_of(const Space& space, const Live& live) {
    std::uint64_t bytes = 256 * space.anchors.size();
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
        made.push_back({put->key, at, old.created, old.version + 1, put->value, put->anchor});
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
    const auto lacks_anchor = [&](const Record& change) {
      return change.anchor != leases::AnchorId{} && !space.anchors.contains(change.anchor);
    };
    const bool names_no_anchor = std::holds_alternative<leases::AnchorRefused>(result);
    if (std::ranges::any_of(made, lacks_anchor) != names_no_anchor)
      return "a commit is refused just when an anchor of its has ended";
    if (names_no_anchor) return {};
    std::map<leases::AnchorId, int> anchored;
    bool fits = bytes_of(space, live) <= std::max(space.quota / 2, bytes_of(space, space.live));
    for (const auto& [key, record] : live)
      fits &= record.anchor == leases::AnchorId{} || ++anchored[record.anchor] <= 1024;
    if (fits != (done != nullptr)) return "a commit is refused just when it passes a limit";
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

  static leases::Commit deletion_of(const Space& space, leases::AnchorId id) {
    leases::Commit deletion;
    for (const auto& [key, record] : space.live) {
      if (record.anchor == id) deletion.changes.emplace_back(leases::Commit::Delete{{key}});
    }
    return deletion;
  }

  [[nodiscard]] leases::AnchorInfo describe(const Space& space, leases::AnchorId id) const {
    const auto [ttl, deadline, last_not_due] = space.anchors.at(id);
    return {id, ttl, std::chrono::floor<leases::Millis>(std::max(deadline, now_) - now_),
            static_cast<std::uint32_t>(deletion_of(space, id).changes.size())};
  }

  Wrong on_grant(Space& space, const leases::RecordWrite::GrantAnchor& grant,
                 const leases::Result& result) const {
    if (space.anchors.contains(grant.id) != std::holds_alternative<leases::AnchorRefused>(result))
      return "a grant is refused just when its id is in use";
    if (space.anchors.contains(grant.id)) return {};
    const bool fits = bytes_of(space, space.live) + 256 <= space.quota / 2;
    if (fits != std::holds_alternative<leases::Anchors>(result))
      return "a grant fails just when it passes the quota";
    if (fits) space.anchors[grant.id] = {grant.ttl, now_ + grant.ttl};
    return {};
  }

  Wrong on_renewal(Space& space, const leases::RecordWrite::RenewAnchors& renew,
                   const leases::Result& result) const {
    leases::AnchorsRenewed expected{.revision = space.revision};
    for (const leases::AnchorId id : renew.ids) {
      const auto anchor = space.anchors.find(id);
      expected.ttls.push_back(anchor != space.anchors.end() ? anchor->second.ttl : 0ms);
      if (anchor != space.anchors.end()) anchor->second.deadline = now_ + anchor->second.ttl;
    }
    const bool agrees = wire::encode(result) == wire::encode<leases::Result>(expected);
    return agrees ? Wrong{} : "a renewal keeps just the anchors that have not ended";
  }

  static Wrong on_revocation(Space& space, leases::AnchorId id, const leases::Result& result) {
    if (space.anchors.contains(id) == std::holds_alternative<leases::AnchorRefused>(result))
      return "a revocation is refused just when its anchor has ended";
    if (space.anchors.erase(id) == 0) return {};
    return on_commit(space, deletion_of(space, id), result);
  }

  Duration before_{};  // The slot before.
  Duration now_{};
  Duration horizon_{};
  std::map<Bytes, Space> spaces_;
  std::map<std::tuple<Bytes, leases::UploadId, unsigned>, Bytes> parts_;
};

}  // namespace tidelock::support
