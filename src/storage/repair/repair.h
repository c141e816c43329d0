// Protocol-aware recovery. A start that finds damage counts the disk as lost, and the replica runs
// as a lost one does, so a serving group simply admits it again. While no group serves, this puts
// together what the disk held, from the earlier files and from the peers. It then writes that back,
// and the replica starts again on a sound disk. The run between gave no vote: see incidents.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "nopaxos/replica/replica.h"
#include "nopaxos/snapshots/hole_fetch.h"
#include "storage/salvage.h"
#include "storage/storage.h"

namespace tidelock::storage {

class Repair {
 public:
  Repair(Storage& storage, const nopaxos::Replica& replica, nopaxos::Network& network,
         const nopaxos::Settings& settings, Instant now)
      : storage_(storage),
        replica_(replica),
        network_(network),
        settings_(settings),
        led_at_(now) {}

  // For every message that the replica gets.
  void receive(nopaxos::Node from, const nopaxos::Message& message, Instant now);
  // Call it after Storage::poll(). Returns true once the disk is mended, and then the storage and
  // the replica must be made anew before any other call. Throws an Error if a write fails.
  [[nodiscard]] bool advance(Instant now);
  // When to call that again, if it is sooner than the replica's next turn.
  [[nodiscard]] Instant deadline() const { return fetching_ ? deadline_ : kNever; }

  // The entries after `slot` that a damaged disk has and the replica's log lacks, in order, though
  // with holes. The damage may hide a change of view, so some may have replaced entries of that
  // log, or have been replaced. Nothing for any other disk. They are valid until the next turn.
  [[nodiscard]] std::vector<const nopaxos::Entry*> beyond_damage(nopaxos::Slot slot, Instant now);

  // Nothing unless it is fetching.
  [[nodiscard]] std::optional<nopaxos::Lack> lack() const;
  // How much it has of a peer's snapshot, from 1, if it is copying one.
  [[nodiscard]] std::optional<std::uint8_t> copied_percent() const;
  // Why no peer could help, once that is known.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }

 private:
  struct Work {
    Work(Salvage salvage, nopaxos::Network& network, const nopaxos::Settings& settings,
         Instant now);

    std::optional<LastWrite> last_write;
    nopaxos::HoledLog log;
    nopaxos::HoleFetch fetch;
  };

  void begin_once(Instant now);
  [[nodiscard]] nopaxos::Prefix own_snapshot() const;
  [[nodiscard]] bool mend_if_complete(LastWrite last_write, const nopaxos::HardState& present);

  Storage& storage_;
  const nopaxos::Replica& replica_;
  nopaxos::Network& network_;
  nopaxos::Settings settings_;
  Instant deadline_ = kNever;
  Instant led_at_;
  nopaxos::ReplicaSet peers_{};  // Those that it has heard from.
  std::optional<Work> work_;
  bool fetching_ = false;
  std::string obstacle_;
};

}  // namespace tidelock::storage
