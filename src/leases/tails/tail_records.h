// The commits at the end of the logs that remain after a loss. As tail.h says, each may have been
// confirmed or refused. So `accept-loss` gives them all to the operator.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "leases/operations/operations.h"
#include "wire/codec.h"

namespace tidelock::leases {

enum class FoundIn : std::uint8_t {
  kLog,
  kSnapshot,  // The first of an earlier attempt. Only release 0.5.0 reports its records.
  kLast = kSnapshot
};

struct TailWrite {
  RecordWrite write;
  FoundIn found_in = FoundIn::kLog;
  nopaxos::Credential by = kOperator;
  ClientId client;  // These two tell copies. They are zero for what a state has, and not a log.
  RequestNumber number;
  std::optional<Condition> condition;
};

struct RivalTimeChange {
  Bytes principal;
  Millis time{};

  friend bool operator==(const RivalTimeChange&, const RivalTimeChange&) = default;
};

// The last field of a Tail: the writes that are only listed. Empty lists at its end take no byte,
// so an earlier release's command reads every Tail from which it would drop nothing unlisted.
struct TailWrites {
  std::vector<TailWrite> all;
  std::vector<RivalTimeChange> rival_times;

  void add(const std::vector<RecordWrite>& of_state, FoundIn found_in = FoundIn::kLog) {
    for (const RecordWrite& write : of_state) all.push_back({write, found_in});
  }
};

template <wire::Writer Out>
void put(Out& out, const TailWrites& writes) {
  if (!writes.all.empty() || !writes.rival_times.empty()) wire::put(out, writes.all);
  if (!writes.rival_times.empty()) wire::put(out, writes.rival_times);
}
inline void get(wire::Cursor& in, TailWrites& writes) {
  if (!in.rest().empty()) wire::get(in, writes.all);
  if (!in.rest().empty()) wire::get(in, writes.rival_times);
}

struct DoubtedCommit {
  Bytes space;
  FoundIn found_in = FoundIn::kLog;
  nopaxos::Credential by;
  std::optional<Condition> condition;
  std::optional<Commit> commit;  // None if some of its parts are on no disk.
};

// Each once, in the order of `writes`.
[[nodiscard]] std::vector<DoubtedCommit> join_commits(std::span<const TailWrite> writes);

}  // namespace tidelock::leases
