#include "frontend/backfill.h"

#include <algorithm>

namespace tidelock::frontend {
namespace {

constexpr Duration kShortestBackfillRest = 100ms;
constexpr Duration kLongestBackfill = 5s;
constexpr Duration kRestForAFollowerBehind = 10ms;
constexpr std::size_t kLatecomersPerTurn = 256;

}  // namespace

Instant Backfill::advance(leases::Revision fed, Instant now, ChangeFeed::Send send, Give give) {
  if (round_.empty() && !waiting_.empty() && now >= rests_until_) begin(fed, now);
  if (!round_.empty() && now > began_at_ + kLongestBackfill) round_.clear();
  if (round_.empty()) return waiting_.empty() ? kNever : rests_until_;

  rests_until_ = now + std::max(now - began_at_, kShortestBackfillRest);
  if (leases::revision_at(puller_.position()) < end_) {
    return puller_.advance(now, [&](const leases::Puller::Wanted& wanted) {
      send(wanted.number, wanted.pieces,
           {.roots = roots_, .after = Bytes(wanted.after), .until = Bytes(wanted.until)});
    });
  }
  for (std::size_t given = 0; given < kLatecomersPerTurn && !round_.empty(); ++given) {
    Latecomer& last = round_.back();
    const leases::Piece piece{leases::position_of(last.after), leases::position_of(last.through),
                              end_, true, std::move(last.records)};
    give(last, wire::encode(piece), last.through < end_);
    round_.pop_back();
  }
  return now;
}

void Backfill::begin(leases::Revision fed, Instant now) {
  for (auto& [key, latecomer] : std::exchange(waiting_, {})) {
    if (latecomer.after < fed) round_.push_back(std::move(latecomer));
  }
  std::ranges::sort(round_, std::greater(),
                    [](const Latecomer& each) { return std::pair(each.after, each.key); });
  end_ = fed;
  began_at_ = now;
  read_from_the_oldest();
}

void Backfill::read_from_the_oldest() {
  by_prefix_.clear();
  lengths_.clear();
  absl::btree_set<Bytes> roots;
  for (std::size_t i = 0; i < round_.size(); ++i) {
    Latecomer& latecomer = round_[i];
    latecomer.through = end_;
    latecomer.records.clear();
    by_prefix_[latecomer.prefix].push_back(i);
    lengths_.insert(latecomer.prefix.size());
    roots.insert(latecomer.prefix.substr(0, leases::kRootSize));
  }
  if (roots.size() > leases::kMaxRoots) roots = {Bytes()};
  roots_.assign(roots.begin(), roots.end());
  if (!round_.empty()) puller_.start_after(leases::position_of(round_.back().after));
}

void Backfill::receive(const nopaxos::Pulled& pulled, Instant now) {
  if (round_.empty() || leases::revision_at(puller_.position()) >= end_) return;
  if (pulled.piece.empty()) {  // The history of the oldest is gone.
    if (!puller_.postpone(pulled.id.number, now, now)) return;
    round_.resize(round_.size() * 7 / 8);
    return read_from_the_oldest();
  }
  wire::Cursor in(pulled.piece);
  in.fixed();  // The digest of the rights. The feed has a newer one.
  std::optional piece = leases::decode_piece(in.rest());
  if (!piece) return;
  const bool rests = !piece->more;
  if (!puller_.receive(pulled, std::move(*piece), now)) return;
  if (rests) puller_.rest(pulled.id.number, now + kRestForAFollowerBehind);
  while (const std::optional next = puller_.take()) {
    leases::for_each_record(next->records, [&](ByteView record) { file(record); });
  }
}

void Backfill::file(ByteView record) {
  constexpr std::size_t kRoomForRecords = nopaxos::kFullPiece - 64;
  const std::optional decoded = leases::decode_change(record);
  if (!decoded || decoded->change.revision > end_) return;
  const ByteView name = decoded->change.name;
  const leases::Revision revision = decoded->change.revision;
  for (const std::size_t length : lengths_) {
    if (length > name.size()) break;
    const auto found = by_prefix_.find(absl::string_view(name.data(), length));
    if (found == by_prefix_.end()) continue;
    std::vector<std::size_t>& open = found->second;
    const auto lacking = std::ranges::partition_point(
        open, [&](std::size_t index) { return round_[index].after >= revision; });
    const auto overflows = [&](std::size_t index) {
      Latecomer& latecomer = round_[index];
      const bool fits = latecomer.records.size() + record.size() <= kRoomForRecords;
      if (fits) wire::put(latecomer.records, record);
      if (!fits) latecomer.through = {revision.value - 1};
      return !fits;
    };
    open.erase(std::remove_if(lacking, open.end(), overflows), open.end());
  }
}

}  // namespace tidelock::frontend
