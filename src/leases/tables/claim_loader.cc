#include "leases/tables/claim_loader.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "base/short_bytes.h"
#include "leases/admission/validation.h"
#include "leases/containers/parallel.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kRecordsPerPart = 2048;
constexpr std::size_t kIndexedRowsPerRecord = 4;  // They take about as long.

void skip_varints(wire::Cursor& in, std::size_t count) {
  constexpr std::uint64_t kEach = 0x0101'0101'0101'0101;
  while (in.ok()) {
    std::uint64_t ends = ~first_word(in.rest()) >> 7 & kEach;
    const std::size_t found = ends * kEach >> 56;
    if (found >= count) {
      for (; count > 1; --count) ends &= ends - 1;
      in.take(std::countr_zero(ends) / 8U + 1);
      return;
    }
    count -= found;
    in.take(sizeof ends);
  }
}

// It must agree with SavedClaim::read(), or every snapshot is refused.
void skip_claim(RecordKind kind, wire::Cursor& in) {
  constexpr std::size_t kFromStageToAlarm = 9;
  if (kind == RecordKind::kClaimFrom) {
    in.take(in.varint());
    skip_varints(in, 2);
  }
  in.take(in.varint());
  skip_varints(in, 1);
  in.take(sizeof(Secret));
  skip_varints(in, kFromStageToAlarm);
  in.take(sizeof(nopaxos::ConnectionId));
  skip_varints(in, 1);
  in.take(in.varint());
}

bool belongs_in(LaneNumber lane, const SavedClaim& saved) {
  const ClaimState& claim = saved.state;
  return lane == kHomeLane ||
         (ClaimTables::side_of(claim.token) == lane && ClaimTables::side_of(saved.name) == lane &&
          !claim.in_gang() && !saved.from.has_gang && claim.stage != Stage::kCordon &&
          (claim.granted() || !claim.reserved()));
}

bool is_queued(const ClaimState& claim) {
  return !claim.granted() || claim.stage == Stage::kCordon;
}

}  // namespace

[[gnu::flatten]] bool SavedClaim::read(RecordKind kind, wire::Cursor& in, Token revision) {
  wire::Cursor rest = in;  // So that it can stay in registers.
  if (kind == RecordKind::kClaimFrom) wire::get(rest, from);
  wire::get(rest, name);
  wire::get(rest, state);
  in = rest;
  if (!in.ok() || from.host.size() > kMaxHost || from.second > Provenance::kLastSecond ||
      state.token > revision ||
      std::max(state.deadline, state.active_until) >= LeaseTime(Duration(kImplausible))) {
    return false;
  }
  if (state.stage == Stage::kCordon &&
      (state.deadline != kCordonsDeadline || state.value.size() > kMaxReason)) {
    return false;
  }
  return name.size() <= kMaxName && state.value.size() <= kMaxValue && state.limit >= kExclusive &&
         state.limit <= kShared && state.ttl <= kWidestLimits.max_ttl &&
         (state.stage != Stage::kCalled || state.active_until <= state.deadline);
}

PackedHost HostPacker::pack(ByteView host) {
  if (host.size() <= sizeof(PackedHost)) return PackedHost(host);
  return hosts_.try_emplace(Bytes(host), host).first->second;
}

// What one thread leaves for the caller's.
struct ClaimLoader::Part {
  bool malformed = false;
  std::vector<std::pair<Position, LeaseTime>> deadlines;  // The earliest in each run of rows.
  std::vector<std::pair<PrincipalId, std::size_t>> owners;
  std::vector<std::pair<const Claim*, int>> members;  // Runs of one gang and one owner.
  std::vector<const Record*> unusual;

  void add(Position position, const Claim& holder) {
    const Position run = position - position % ExpiryIndex::kRun;
    if (deadlines.empty() || deadlines.back().first != run)
      deadlines.emplace_back(run, holder.deadline);
    deadlines.back().second = std::min(deadlines.back().second, holder.deadline);
    if (owners.empty() || owners.back().first != holder.owner) owners.emplace_back(holder.owner, 0);
    ++owners.back().second;
    if (!holder.in_gang()) return;
    const Claim* last = members.empty() ? nullptr : members.back().first;
    if (last == nullptr || last->client != holder.client || last->owner != holder.owner)
      members.emplace_back(&holder, 0);
    ++members.back().second;
  }

  // Holders that have yet to get their long hosts, which only one thread may share.
  std::vector<std::pair<const Claim*, ByteView>> hosts;
};

ClaimLoader::ClaimLoader(ClaimTable& table, LaneNumber lane, HostPacker& hosts, Token revision)
    : table_(table), hosts_(hosts), revision_(revision), lane_(lane) {
  table_.rows_.share_below(table_.rows_.shape().end);
}

[[gnu::flatten]] bool ClaimLoader::note(RecordKind kind, Position position, wire::Cursor& in) {
  const ByteView start = in.rest();
  wire::Cursor rest = in;
  skip_claim(kind, rest);
  in = rest;
  if (!in.ok() || !table_.rows_.reserve(position)) return false;
  const std::size_t size = start.size() - rest.rest().size();
  noted_.emplace_back() = {{start.data(), size}, position, records_++, kind};
  return true;
}

bool ClaimLoader::load(absl::FunctionRef<void()> meanwhile) {
  loading_.swap(noted_);
  noted_.clear();
  table_.names_.share_below(records_);
  std::vector<Part> parts((loading_.size() + kRecordsPerPart - 1) / kRecordsPerPart);
  run_in_parallel(1 + parts.size(), loading_.size() * kIndexedRowsPerRecord, [&](std::size_t task) {
    if (task == 0) return meanwhile();
    const std::span rest = std::span(loading_).subspan((task - 1) * kRecordsPerPart);
    parts[task - 1] = load_part(rest.first(std::min(rest.size(), kRecordsPerPart)));
  });
  return std::ranges::all_of(parts, [this](const Part& part) { return count(part); });
}

ClaimLoader::Part ClaimLoader::load_part(std::span<const Record> records) {
  allocate(records);
  Part part;
  for (const Record& record : records) {
    SavedClaim saved;
    wire::Cursor in(record.bytes);
    if (!saved.read(record.kind, in, revision_) || !in.rest().empty()) return {.malformed = true};
    if (!belongs_in(lane_, saved)) return {.malformed = true};
    if (is_queued(saved.state) || saved.state.unrecorded) {
      part.unusual.push_back(&record);
      continue;
    }
    const ByteView host = saved.from.host;
    const bool is_long = host.size() > sizeof(PackedHost);
    const Claim& holder = put_holder(record, saved, is_long ? PackedHost() : PackedHost(host));
    if (is_long) part.hosts.emplace_back(&holder, host);
    part.add(record.position, holder);
  }
  return part;
}

// Whichever thread first needs a chunk of rows or names makes it.
void ClaimLoader::allocate(std::span<const Record> records) {
  const auto each_chunk = [&](std::uint32_t Record::*index, const auto& touch) {
    std::optional<std::size_t> last;
    for (const Record& record : records) {
      const std::size_t chunk = record.*index / kChunkSize;
      if (std::exchange(last, chunk) == chunk) continue;
      const std::scoped_lock lock(chunk_locks_[chunk % chunk_locks_.size()]);
      touch(record.*index);
    }
  };
  each_chunk(&Record::position, [&](Position at) { table_.rows_.prefetch_to_restore(at); });
  each_chunk(&Record::number, [&](std::size_t at) { prefetch_line(&table_.names_.numbered(at)); });
}

const Claim& ClaimLoader::put_holder(const Record& record, SavedClaim& saved, PackedHost host) {
  Name& name = table_.names_.numbered(record.number);
  name.text.assign(saved.name);
  const Claim& holder = table_.rows_.fill(record.position, [&] {
    return Claim{
        std::move(saved.state), &name, {std::move(host), saved.from.second, saved.from.has_gang}};
  });
  name.holders.add(holder);
  return holder;
}

bool ClaimLoader::count(const Part& part) {
  for (const auto& [run, deadline] : part.deadlines) table_.expiries_.note(run, deadline);
  for (const auto& [owner, holders] : part.owners) table_.by_owner_.add(owner, holders);
  for (const auto& [first, members] : part.members) table_.count_members(*first, members);
  for (const auto& [holder, host] : part.hosts) {
    const Provenance& from = holder->provenance;
    table_.set_provenance(*holder, {hosts_.pack(host), from.second()}, from.has_gang());
  }
  for (const Record* record : part.unusual) {
    SavedClaim saved;
    if (wire::Cursor in(record->bytes); !saved.read(record->kind, in, revision_)) return false;
    const auto& [host, second, has_gang] = saved.from;
    if (is_queued(saved.state)) {
      table_.names_.discard(table_.names_.numbered(record->number));
      waiters_.push_back({record->position,
                          saved.name,
                          std::move(saved.state),
                          {hosts_.pack(host), second, has_gang}});
    } else {
      table_.count(put_holder(*record, saved, hosts_.pack(host)));
    }
  }
  return !part.malformed;
}

bool ClaimLoader::finish() {
  NameIndex& names = table_.names_;
  if (!table_.rows_.index_all(table_.by_token_)) return false;
  if (table_.filter_.is_in_use()) {
    table_.rows_.for_each([&](Position, const Claim& claim) { table_.filter_.add(claim.token); });
  }
  for (Name* copy : names.index_all()) {
    const Claim& holder = *copy->holders.front();
    Name& name = *names.by_text().find(copy->text, copy->hash);
    if (!name.admits(holder.limit)) return false;
    table_.rows_.edit(holder).name = &name;
    name.holders.add(holder);
    names.discard(*copy);
  }
  names.order_all();
  for (; !waiters_.empty(); waiters_.pop_front()) {
    if (!add_waiter(waiters_.front())) return false;
  }
  return table_.rows_.finish_restore();
}

bool ClaimLoader::add_waiter(Waiter& waiter) {
  ClaimState& state = waiter.state;
  Name& name = table_.names_.find_or_add(waiter.name);
  if (table_.find(state.token) != nullptr || table_.find_waiter(name, state.client) != nullptr)
    return false;
  if (name.cordon() != nullptr ? state.stage == Stage::kCordon
                               : state.stage == Stage::kCalled && !name.admits(state.limit)) {
    return false;
  }
  table_.index(table_.rows_.fill(waiter.position, [&] {
    return Claim{std::move(state), &name, std::move(waiter.provenance)};
  }));
  return true;
}

}  // namespace tidelock::leases
