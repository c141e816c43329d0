#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "protocol/entry.h"

namespace tidelock::sim {

// A whole log: its last entry, and the log before that. Equal logs are the same object.
struct Log {
  nopaxos::Prefix prefix;
  nopaxos::Entry entry;
  const Log* parent = nullptr;
  nopaxos::Membership group{};  // Of its latest ClusterConfig.

  [[nodiscard]] nopaxos::Slot end() const { return prefix.mark.slot; }
};

// Every log that any replica has ever written. Its trunk is the committed log.
class LogTree {
 public:
  LogTree() { committed_.push_back(&logs_[nopaxos::Digest{}]); }

  const Log& extend(const Log& log, const nopaxos::Entry& entry) {
    const nopaxos::Prefix prefix = log.prefix.extended_by(entry);
    const auto [place, is_new] = logs_.try_emplace(prefix.mark.digest);
    const auto* config = config_in(entry);
    if (is_new) place->second = {prefix, entry, &log, config ? config->members.group : log.group};
    return place->second;
  }
  [[nodiscard]] const Log* find(nopaxos::Mark mark) const {
    const auto place = logs_.find(mark.digest);
    return place != logs_.end() && place->second.end() == mark.slot ? &place->second : nullptr;
  }
  // As much of `log` as lies at or before `slot`.
  [[nodiscard]] const Log& cut(const Log& log, nopaxos::Slot slot) const {
    const Log* part = &log;
    while (part->end() > slot) part = is_committed(*part) ? &committed(slot) : part->parent;
    return *part;
  }
  [[nodiscard]] bool contains(const Log& whole, const Log& part) const {
    return &cut(whole, part.end()) == &part;
  }

  [[nodiscard]] const Log& committed() const { return *committed_.back(); }
  [[nodiscard]] const Log& committed(nopaxos::Slot slot) const {
    return *committed_.at(slot.value);
  }
  [[nodiscard]] bool is_committed(const Log& log) const {
    return log.end() <= committed().end() && &committed(log.end()) == &log;
  }
  // `log` must contain committed().
  void commit(const Log& log) {
    committed_.resize(log.end().value + 1);
    for (const Log* part = &log; !committed_[part->end().value]; part = part->parent) {
      committed_[part->end().value] = part;
    }
  }

 private:
  absl::node_hash_map<nopaxos::Digest, Log> logs_;
  std::vector<const Log*> committed_;  // By slot.
};

}  // namespace tidelock::sim
