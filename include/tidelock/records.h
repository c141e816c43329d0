// Small permanent values, which outlive any lease. docs/records.md is the guide.
//
//   tidelock::Space jobs = client.space("jobs");
//   jobs.put("job/17", "queued", {.if_revision = 0}).wait().value();
//   for (const auto& job : jobs.list(KeyRange::prefix("job/")).wait().value().records) use(job);
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "tidelock/pending.h"

namespace tidelock {
namespace api {
class Engine;
}
namespace detail {
struct RecordWatchState;
}

// A record's revisions are fencing tokens: they rise with every commit, but not in steps of one.
struct Record {
  std::string key;    // 1 to 1,024 bytes, of any kind.
  std::string value;  // Up to 65,536 bytes.
  Token revision = 0;
  Token created = 0;          // The revision of its first put.
  std::uint64_t version = 0;  // How many puts it has had since then.

  // Only a watch gives these. They have a key and a revision, and nothing else.
  [[nodiscard]] bool deleted() const { return version == 0; }
};

// Keys sort as unsigned bytes.
struct KeyRange {
  std::string from;
  std::optional<std::string> end;  // The first key beyond it; empty for no end. None: only `from`.

  [[nodiscard]] static KeyRange only(std::string key) { return {std::move(key), std::nullopt}; }
  [[nodiscard]] static KeyRange prefix(std::string prefix);
  [[nodiscard]] static KeyRange all() { return prefix({}); }
};

struct WriteOptions {
  // The write fails as kConflict unless the record exists, and has not changed since this revision.
  // With zero, it fails unless the record is absent.
  std::optional<Token> if_revision{};
  std::optional<Condition> if_held{};
};

// Several changes that take effect together, at one revision, or not at all. It may have 68 KiB,
// guard 1,024 records and change 1,024.
struct Commit {
  // It fails as kConflict unless `keys` has `count` records, and none changed after `revision`.
  struct Guard {
    KeyRange keys;
    unsigned count = 0;
    Token revision = 0;
  };
  struct Put {
    std::string key;
    std::string value;
  };
  struct Erase {
    KeyRange keys;
  };

  std::vector<Guard> guards{};
  std::vector<std::variant<Put, Erase>> changes{};  // A key that is put may be in no other change.
  std::optional<Condition> if_held{};
};

struct Committed {
  Token revision = 0;  // The commit's; or the space's, if it changed nothing.
  unsigned deleted = 0;
};

struct ListOptions {
  unsigned limit = 0;  // Zero for all.
  Token at = 0;        // An earlier revision, while the history has it. Zero for the newest.
};

struct Records {
  std::vector<Record> records;  // In the order of their keys.
  Token revision = 0;           // All are as of this. Watch after it to miss nothing.
  bool more = false;            // The limit has left some out.
};

struct RecordChanges {
  std::vector<Record> changes;  // Oldest first. A commit's changes always come together.
  Token through = 0;            // Resume after this, in this process or another.
};

struct RecordWatchOptions {
  Token after = 0;       // Zero for the newest.
  Millis interval{100};  // How often it asks while nothing changes.
};

// Gives each saved change once, in order, through any failover.
class RecordWatch {
 public:
  explicit RecordWatch(std::shared_ptr<detail::RecordWatchState> state)
      : state_(std::move(state)) {}

  // The next changes, or none once `wait` is over. One call at a time. After kNotExecuted, call
  // it again: nothing is lost. It fails as kHistoryGone if it has fallen too far behind.
  Pending<RecordChanges> next(Millis wait = std::chrono::minutes(1));
  // How far it has got.
  [[nodiscard]] Token revision() const;

 private:
  std::shared_ptr<detail::RecordWatchState> state_;
};

struct SpaceInfo {
  std::string name;
  Token revision = 0;
  Token floor = 0;  // The oldest revision at which a list can be, or after which a watch can begin.
  std::uint64_t records = 0;
  std::uint64_t live_bytes = 0;  // Puts fail once this would pass half of `max_bytes`.
  std::uint64_t kept_bytes = 0;  // With the history.
  std::uint64_t max_bytes = 0;
  unsigned rate = 0;
};

// The records of one space, which an operator has made with `tidelock add-space`. Reading needs the
// read right to the space's name, and writing the admin right. Copy it freely, to any thread.
//
// Each read reflects every call that had ended before it began. A write takes effect at most once.
// After any failure but kUnknown it has changed nothing, and never will.
class Space {
 public:
  Space(std::shared_ptr<api::Engine> engine, std::string name)  // Internal: see Client::space().
      : engine_(std::move(engine)), name_(std::move(name)) {}

  [[nodiscard]] const std::string& name() const { return name_; }

  Pending<std::optional<Record>> get(std::string key) const;
  Pending<Records> list(KeyRange keys, ListOptions options = {}) const;
  Pending<RecordWatch> watch(KeyRange keys, RecordWatchOptions options = {}) const;

  Pending<Committed> put(std::string key, std::string value, WriteOptions options = {}) const;
  Pending<Committed> erase(std::string key, WriteOptions options = {}) const;
  Pending<Committed> commit(Commit commit) const;

  Pending<SpaceInfo> info() const;
  // Forgets the history up to that revision. The space does so by itself when it needs the room.
  Pending<SpaceInfo> compact(Token floor) const;

 private:
  std::shared_ptr<api::Engine> engine_;
  std::string name_;
};

}  // namespace tidelock
