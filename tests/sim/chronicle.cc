#include "sim/chronicle.h"

#include "sim/violation.h"

namespace tidelock::sim {
namespace {

// A mirror keeps the time of a grant's change, and shows it as the service keeps a holder's.
Bytes to_the_second(ByteView record) {
  leases::HolderRecord holder = leases::decode_holder(record).value();
  leases::Actor actor = leases::decode_actor(holder.who);
  actor.time = std::chrono::floor<std::chrono::seconds>(actor.time);
  const Bytes who = wire::encode(actor);
  holder.who = who;
  return wire::encode(holder);
}

}  // namespace

leases::Result Chronicle::read(const leases::Request& request) {
  const Bytes body = wire::encode(request);
  return wire::decode<leases::Result>(reference_->read({{}, {1}, body})).value();
}

void Chronicle::catch_up() {
  if (!reference_) reference_.emplace(plan_, /*fingerprints=*/false);
  while (reference_->end() < logs_.committed().end()) {
    reference_->execute(logs_.committed(reference_->end().next()).entry);
    note_slot();
  }
}

void Chronicle::note_slot() {
  constexpr std::size_t kSmallState = 32;
  std::set<Bytes> touched;
  for (bool more = true; more;) {
    const leases::Result result = read(leases::Watch{"", newest_});
    if (const auto* gone = std::get_if<leases::HistoryGone>(&result)) {
      unknown_[gone->earliest] = std::exchange(newest_, gone->earliest);
      touched.emplace();
      continue;
    }
    const auto& page = std::get<leases::Changes>(result);
    for (const leases::Change& change : page.changes) {
      changes_[change.revision] = {change, reference_->end()};
      touched.insert(held_.size() < kSmallState ? "" : change.name);
    }
    newest_ = page.through;
    more = page.more;
  }
  if (config_in(logs_.committed(reference_->end()).entry) != nullptr) touched.emplace();
  for (const Bytes& prefix : touched) note_holders(prefix);
  ends_of_slots_.insert(newest_);
}

void Chronicle::note_holders(const Bytes& prefix) {
  std::map<Bytes, Bytes> found;
  for (auto held = held_.lower_bound(prefix); held != held_.end() && held->starts_with(prefix);) {
    found.try_emplace(std::move(held_.extract(held++).value()));
  }
  leases::ReadRange range{leases::Subject::kHolders, prefix};
  while (range.after != leases::kAfterAllNames) {
    const leases::Result result = read(range);
    const auto* piece = std::get_if<leases::Piece>(&result);
    if (piece == nullptr) return;  // The upgrade is not finalized.
    leases::for_each_record(piece->records, [&](ByteView record) {
      const leases::HolderRecord holder = leases::decode_holder(record).value();
      Bytes position;
      leases::set_holders_position(position, holder.name, holder.token);
      found[position] = record;
      held_.insert(position);
    });
    range.after = piece->through;
  }
  for (const auto& [position, record] : found) {
    auto& versions = holders_[position];
    if (versions.empty() || versions.rbegin()->second != record) versions[newest_] = record;
  }
}

nopaxos::Slot Chronicle::on_changes(const leases::ReadRange& range, const leases::Piece& piece) {
  catch_up();
  const leases::Revision through = leases::revision_at(piece.through);
  const leases::Revision after = range.after.empty() ? through : leases::revision_at(range.after);
  require(after <= through && through <= newest_, "a stream shows only saved revisions", through);
  std::vector<Bytes> shown;
  leases::for_each_record(piece.records, [&](ByteView record) {
    const leases::ChangeView change = leases::decode_change(record).value().change;
    const auto unknown = unknown_.lower_bound(change.revision);
    if (unknown == unknown_.end() || change.revision <= unknown->second) {
      shown.push_back(wire::encode(change));
    }
  });
  std::vector<Bytes> committed;
  nopaxos::Slot slot;
  for (auto each = changes_.upper_bound(after); each != changes_.upper_bound(through); ++each) {
    if (!each->second.change.name.starts_with(range.prefix)) continue;
    committed.push_back(wire::encode(each->second.change));
    slot = each->second.slot;
  }
  require(shown == committed, "a stream gives each saved change in its range, and no other", after,
          through, shown, committed);
  return slot;
}

void Chronicle::on_mirror(ByteView prefix, const client::Mirror& mirror) {
  catch_up();
  const leases::Revision revision = mirror.revision();
  require(revision <= newest_, "a mirror shows only saved revisions", revision);
  if (!ends_of_slots_.contains(revision)) return;
  std::vector<Bytes> shown;
  const auto blocks = mirror.copy().blocks_under("");
  for (const auto& block : blocks) {
    leases::for_each_record(*block,
                            [&](ByteView record) { shown.push_back(to_the_second(record)); });
  }
  std::vector<Bytes> committed;
  for (const auto& [position, versions] : holders_) {
    const auto later = versions.upper_bound(revision);
    if (!position.starts_with(prefix) || later == versions.begin()) continue;
    if (const Bytes& record = std::prev(later)->second; !record.empty())
      committed.push_back(record);
  }
  const auto [ours, truth] = std::ranges::mismatch(shown, committed);
  require(shown == committed, "a mirror is the saved state at its revision", revision,
          leases::decode_holder(ours == shown.end() ? ByteView() : *ours),
          leases::decode_holder(truth == committed.end() ? ByteView() : *truth));
  probes_.hit("mirror compared");
}

}  // namespace tidelock::sim
