#pragma once

#include <cstdint>
#include <string_view>

#include "leases/containers/side_table.h"
#include "leases/containers/table.h"
#include "leases/operations/actor.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// The cluster key's actions that have left the ActionLog, from cluster version 3 on. Only more of
// its own push them out of here. Rows are counted from 1 and reused in turn.
class OlderActions {
 public:
  struct Row {
    static constexpr SideTable kSideTable = SideTable::kOlderActions;
    std::uint64_t count = 0;
    Action action;
  };
  static constexpr std::size_t kMostRows = kMaxActions;

  void add(Action action);
  [[nodiscard]] Actions list(std::uint64_t after, std::uint64_t origin) const;  // As in ActionLog.

  [[nodiscard]] Table<Row>& rows() { return rows_; }  // For snapshots.
  [[nodiscard]] bool restore(Position position, Row row);

 private:
  Table<Row> rows_;
  std::uint64_t newest_ = 0;
};

// The latest actions of operators, for `tidelock audit`. Rows are counted from 1 and reused in
// turn.
class ActionLog {
 public:
  struct Row {
    static constexpr SideTable kSideTable = SideTable::kActions;
    Action action;
  };
  static constexpr std::size_t kMostRows = kMaxActions;

  explicit ActionLog(const nopaxos::ClusterVersion& version) : version_(version) {}

  // A detail that is too long for a datagram goes on in a further action.
  void record(std::string_view kind, ByteView subject, ByteView detail, const Actor& by);
  // It adds `origin` to each number, so that no other history's action has the same.
  [[nodiscard]] Actions list(std::uint64_t after, std::uint64_t origin) const;
  [[nodiscard]] OlderActions& older() { return older_; }
  [[nodiscard]] const OlderActions& older() const { return older_; }

  [[nodiscard]] Table<Row>& rows() { return rows_; }  // For snapshots.
  [[nodiscard]] bool restore(Position position, Row row);

 private:
  void add(Action action);

  const nopaxos::ClusterVersion& version_;
  Table<Row> rows_;
  std::uint64_t newest_ = 0;
  OlderActions older_;
};

}  // namespace tidelock::leases
