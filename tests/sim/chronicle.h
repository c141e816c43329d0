#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/mirror.h"
#include "sim/log_tree.h"
#include "sim/probes.h"
#include "sim/reference.h"

namespace tidelock::sim {

// What each revision was, and who held what then, by a replay of the committed log. It judges what
// streams and mirrors show. It learns the changes from plain Watch reads, which the Annals judge.
class Chronicle {
 public:
  Chronicle(const Plan& plan, const LogTree& logs, Probes& probes)
      : plan_(plan), logs_(logs), probes_(probes) {}

  // Returns the slot of the last change that the piece shows.
  nopaxos::Slot on_changes(const leases::ReadRange& range, const leases::Piece& piece);
  void on_mirror(ByteView prefix, const client::Mirror& mirror);

 private:
  struct Committed {
    leases::Change change;
    nopaxos::Slot slot;
  };

  void catch_up();
  void note_slot();
  void note_holders(const Bytes& prefix);
  [[nodiscard]] leases::Result read(const leases::Request& request);

  const Plan& plan_;
  const LogTree& logs_;
  Probes& probes_;
  std::optional<Reference> reference_;  // Until it is needed, it costs nothing.
  leases::Revision newest_;
  std::map<leases::Revision, Committed> changes_;
  // A slot can make more changes than a tiny history keeps. These ranges, by their ends, are
  // unknown.
  std::map<leases::Revision, leases::Revision> unknown_;
  std::set<leases::Revision> ends_of_slots_;
  // By position: its record from each revision on, which is empty once it has gone.
  std::map<Bytes, std::map<leases::Revision, Bytes>> holders_;
  std::set<Bytes> held_;  // The positions that have a record now.
};

}  // namespace tidelock::sim
