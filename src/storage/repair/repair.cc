#include "storage/repair/repair.h"

#include <algorithm>

#include "nopaxos/runs.h"

namespace tidelock::storage {

using nopaxos::Slot;

namespace {

// An accepted loss, or a view that has made this replica a newcomer, has no use for what it had.
bool is_given_up(const nopaxos::HardState& earlier, const nopaxos::ReplicaStatus& status) {
  const nopaxos::HardState& present = status.hard_state;
  if (status.entering != Slot{}) return true;
  const auto is_earlier_disk = [&](nopaxos::Generation each) {
    return each.value == earlier.generation.value;
  };
  return present.last_normal > earlier.last_normal &&
         std::ranges::none_of(present.generations, is_earlier_disk);
}

}  // namespace

Repair::Work::Work(Salvage salvage, nopaxos::Network& network, const nopaxos::Settings& settings,
                   Instant now)
    : last_write(salvage.last_write),
      log(std::move(salvage.entries), last_write ? std::optional(last_write->log) : std::nullopt),
      fetch(log, network, settings, now) {}

void Repair::receive(nopaxos::Node from, const nopaxos::Message& message, Instant now) {
  if (!storage_.may_be_mended() || from.role != nopaxos::Role::kReplica ||
      from.index >= nopaxos::kMaxReplicas) {
    return;
  }
  peers_[from.index] = true;
  if (!work_) return;
  if (fetching_) work_->fetch.receive(from.index, message, now);
  const auto* request = std::get_if<nopaxos::LogRequest>(&message);
  if (request == nullptr) return;
  // The replica itself answers for the log before the damage.
  nopaxos::for_each_item(request->slots, [&](std::uint64_t slot) {
    const nopaxos::LoggedEntry* logged = work_->log.find({slot});
    if (logged == nullptr || Slot{slot} <= replica_.log().end()) return;
    network_.send(from, nopaxos::LogEntry{logged->prefix.mark, /*committed=*/false, logged->entry});
  });
}

bool Repair::advance(Instant now) {
  using enum nopaxos::ReplicaStatus::Phase;
  fetching_ = false;
  if (!storage_.may_be_mended()) {
    work_.reset();
    return false;
  }
  const nopaxos::ReplicaStatus status = replica_.status();
  if (status.phase == kFollowing || status.phase == kCatchingUp) led_at_ = now;
  if (now - led_at_ < settings_.timing().donor_timeout) return false;
  begin_once(now);
  const std::optional<LastWrite>& last_write = work_->last_write;
  if (!last_write || is_given_up(last_write->hard_state, status) ||
      replica_.origin() > last_write->log.origin) {
    return false;
  }
  if (mend_if_complete(*last_write, status.hard_state)) return true;
  fetching_ = true;
  nopaxos::Agenda agenda;
  agenda.set_time(now);
  work_->fetch.advance(peers_, own_snapshot().mark.slot, agenda);
  deadline_ = now + agenda.end_turn(settings_.heartbeat_interval);
  return false;
}

void Repair::begin_once(Instant now) {
  if (work_) return;
  Salvage found = storage_.salvage(own_snapshot().mark.slot);
  obstacle_ = found.obstacle;
  work_.emplace(std::move(found), network_, settings_, now);
}

std::vector<const nopaxos::Entry*> Repair::beyond_damage(Slot slot, Instant now) {
  std::vector<const nopaxos::Entry*> readable;
  if (!storage_.may_be_mended()) return readable;
  begin_once(now);
  const auto& entries = work_->log.entries();
  for (auto each = entries.upper_bound(slot); each != entries.end(); ++each) {
    const auto& [prefix, entry] = each->second;
    if (!replica_.log().holds(prefix.mark)) readable.push_back(&entry);
  }
  return readable;
}

bool Repair::mend_if_complete(LastWrite last_write, const nopaxos::HardState& present) {
  if (!storage_.wal().ready() || storage_.snapshots().publishing()) return false;
  const nopaxos::Prefix own = own_snapshot();
  const nopaxos::FetchedSnapshot* fetched = nullptr;
  if (!work_->log.is_completed_by(own)) {
    fetched = work_->fetch.snapshot();
    if (fetched == nullptr || fetched->prefix.mark.slot < own.mark.slot) return false;
  }
  const nopaxos::Prefix& base = fetched != nullptr ? fetched->prefix : own;
  last_write.hard_state.promised = std::max(last_write.hard_state.promised, present.promised);
  storage_.mend(last_write, fetched, work_->log.entries_after(base));
  return true;
}

std::optional<nopaxos::Lack> Repair::lack() const {
  if (!fetching_ || !work_) return std::nullopt;
  return work_->log.lack(own_snapshot().mark.slot);
}

std::optional<std::uint8_t> Repair::copied_percent() const {
  const std::optional percent = fetching_ && work_ ? work_->fetch.percent() : std::nullopt;
  return percent ? std::optional(std::max<std::uint8_t>(*percent, 1)) : std::nullopt;
}

nopaxos::Prefix Repair::own_snapshot() const {
  const std::shared_ptr latest = storage_.snapshots().latest();
  return latest ? latest->prefix() : nopaxos::Prefix{};
}

}  // namespace tidelock::storage
