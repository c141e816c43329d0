#include "leases/tables/gang_table.h"

#include <algorithm>

namespace tidelock::leases {
namespace {

constexpr std::uint64_t kVisitsPerTurn = 32;
constexpr std::size_t kMostCauses = 16;
constexpr std::ptrdiff_t kTransfersKept = 5;  // The first so many among a gang's causes.
constexpr std::size_t kMostGangsAsked = 256;  // By one read.
static_assert(kMostCauses / 2 + kTransfersKept + 2 < kMostCauses, "the latest causes are kept too");

bool is_transfer(const GangCause& cause) { return cause.kind == GangCause::Kind::kInTransfer; }

// Members mostly copy the first and the last. The next cause owes what the dropped one did.
void drop_a_cause(std::vector<GangCause>& causes) {
  auto middle = causes.begin() + kMostCauses / 2;
  while (is_transfer(*middle) &&
         std::count_if(causes.begin(), middle, is_transfer) < kTransfersKept)
    ++middle;
  std::next(middle)->revision = middle->revision;
  causes.erase(middle);
}

}  // namespace

const GangCause* Gang::last_cause(GangCause::Kind kind) const {
  const auto found = std::ranges::find(causes.rbegin(), causes.rend(), kind, &GangCause::kind);
  return found != causes.rend() ? &*found : nullptr;
}

const GangCause* Gang::transfer_that_ended(Token member) const {
  const auto found = std::ranges::find_if(causes, [&](const GangCause& cause) {
    return cause.kind == GangCause::Kind::kInTransfer && cause.token >= member;
  });
  return found != causes.end() ? &*found : nullptr;
}

bool Gang::withholds_tokens() const {
  return std::ranges::count_if(causes, is_transfer) >= kTransfersKept &&
         causes.back().kind != GangCause::Kind::kRevoked;  // After that, no transfer can come.
}

void save(Bytes& out, Position position, const Gang& gang) {
  const GangBasics& basics = gang;
  if (gang.rank == Token{} && gang.caller == ClientId{} && gang.visited == 0 && gang.causes.empty())
    return save(out, position, basics);
  wire::Pen pen(out);
  wire::put(pen, RecordKind::kSideRow);
  wire::put(pen, position);
  wire::put(pen, SideTable::kGangsWithOrigins);
  wire::put(pen, basics);
  wire::put(pen, static_cast<const GangOrigins&>(gang));
}

bool GangNames::fits(const Row& part) const {
  if (part.names.empty() || part.names.size() > kMaxPartNames || part.first >= kMaxGang)
    return false;
  const auto precedes = [&](const Row& one, const Row& other) {
    return one.gang != other.gang ||
           (one.first + one.names.size() <= other.first && one.names.back() < other.names.front());
  };
  const auto next = by_first_.lower_bound({part.gang, part.first});
  return (next == by_first_.end() || precedes(part, *next->second)) &&
         (next == by_first_.begin() || precedes(*std::prev(next)->second, part));
}

bool GangNames::add(Row part) {
  if (!fits(part)) return false;
  const Row& row = rows_.add(std::move(part));
  return by_first_.emplace(std::pair(row.gang, row.first), &row).second;
}

bool GangNames::restore(Position position, Row part) {
  const auto is_name = [](const Bytes& name) { return !name.empty() && name.size() <= kMaxName; };
  if (!fits(part) || !std::ranges::all_of(part.names, is_name)) return false;
  const Row* row = rows_.restore(position, std::move(part));
  return row != nullptr && by_first_.emplace(std::pair(row->gang, row->first), row).second;
}

std::span<const Bytes> GangNames::from(ClientId gang, std::uint32_t index) const {
  const auto next = by_first_.upper_bound({gang, index});
  if (next == by_first_.begin()) return {};
  const Row& part = *std::prev(next)->second;
  if (part.gang != gang || index - part.first >= part.names.size()) return {};
  return std::span(part.names).subspan(index - part.first);
}

const GangNames::Row* GangNames::first_part(ClientId gang) const {
  const auto first = by_first_.lower_bound({gang, 0});
  return first != by_first_.end() && first->second->gang == gang ? first->second : nullptr;
}

bool GangNames::may_have_under(const Gang& gang, ByteView prefix) const {
  const Row* first = first_part(gang.id);
  const std::span last = from(gang.id, gang.size - 1);
  return first != nullptr && !last.empty() && prefix <= last.front() &&
         ByteView(first->names.front()).substr(0, prefix.size()) <= prefix;
}

void GangNames::remove(const Row& part) {
  by_first_.erase({part.gang, part.first});
  rows_.remove(part);
}

// The names are in order, so each permit covers one run of them.
const Bytes* GangNames::first_denied(const Gang& gang, const Policy& policy, Right right) const {
  if (gang.stage == GangStage::kFilling || gang.is_over()) return nullptr;
  for (std::uint32_t index = 0; index < gang.size;) {
    const std::span names = from(gang.id, index);
    if (names.empty()) return nullptr;
    const Permit* widest = nullptr;
    for (const Permit& permit : policy.permits) {
      if (permit.right < right || !names.front().starts_with(permit.prefix)) continue;
      if (widest == nullptr || permit.prefix.size() < widest->prefix.size()) widest = &permit;
    }
    if (widest == nullptr) return &names.front();
    const auto covers = [&](std::uint32_t at) {
      const std::span rest = from(gang.id, at);
      return rest.empty() || rest.front().starts_with(widest->prefix);
    };
    if (covers(gang.size - 1)) return nullptr;
    std::uint32_t beyond = gang.size - 1;
    while (index + 1 < beyond) {
      const std::uint32_t middle = (index + beyond) / 2;
      (covers(middle) ? index : beyond) = middle;
    }
    index = beyond;
  }
  return nullptr;
}

const Gang& GangTable::index(const Gang& gang) {
  by_id_.emplace(gang.id, &gang);
  by_lease_.emplace(gang.lease, &gang);
  if (gang.turn != 0) {
    at_work_.emplace(std::pair(gang.turn, gang.id), &gang);
    turns_.emplace(gang.owner, gang.turn, gang.id);
  }
  if (!gang.causes.empty()) owing_.emplace(std::pair(gang.causes.front().revision, gang.id), &gang);
  if (gang.is_pending()) {
    pending_.emplace(std::pair(gang.lapses_at, gang.id), &gang);
    unjoined_ += gang.promised;
    if (gang.waits) waiters_.add(gang.owner, gang.size);
  }
  promised_.add(gang.owner, gang.promised);
  if (!gang.is_over()) members_.add(gang.owner, gang.size);
  return gang;
}

void GangTable::unindex(const Gang& gang) {
  by_id_.erase(gang.id);
  by_lease_.erase(gang.lease);
  at_work_.erase({gang.turn, gang.id});
  turns_.erase({gang.owner, gang.turn, gang.id});
  if (!gang.causes.empty()) owing_.erase({gang.causes.front().revision, gang.id});
  if (gang.is_pending()) {
    pending_.erase({gang.lapses_at, gang.id});
    unjoined_ -= gang.promised;
    if (gang.waits) waiters_.remove(gang.owner, gang.size);
  }
  promised_.remove(gang.owner, gang.promised);
  if (!gang.is_over()) members_.remove(gang.owner, gang.size);
}

void GangTable::remove(const Gang& gang) {
  unindex(gang);
  rows_.remove(gang);
}

void GangTable::keep_promise(const Gang& gang) {
  if (gang.promised == 0) return;
  --rows_.edit(gang).promised;
  promised_.remove(gang.owner);
  if (gang.is_pending()) --unjoined_;
}

void GangTable::note_offer(ClientId id, bool has_come) {
  const Gang* gang = find(id);
  if (gang == nullptr) return;
  std::uint32_t& ready = rows_.edit(*gang).ready;
  has_come ? ++ready : --ready;
}

// Work is done in rounds, in each of which a principal has one turn. So principals share the time
// equally, as do each one's gangs. Version 2 has one queue for everybody.
std::uint64_t GangTable::next_turn(PrincipalId owner) const {
  if (at_work_.empty()) return 1;
  if (version_ < nopaxos::kVersion3) return 1 + at_work_.rbegin()->second->turn;
  const auto beyond = turns_.upper_bound({owner, ~std::uint64_t{0}, ClientId{}});
  const bool has_turn = beyond != turns_.begin() && std::get<0>(*std::prev(beyond)) == owner;
  return 1 + (has_turn ? std::get<1>(*std::prev(beyond)) : at_work_.begin()->second->turn);
}

void GangTable::begin_work(const Gang& gang, GangStage stage) {
  change(gang, [&](Gang& edited) {
    if (stage != GangStage::kEnding || edited.turn == 0) edited.turn = next_turn(edited.owner);
    edited.stage = stage;
    edited.next = 0;
  });
}

// The work goes on round the members from where it is, so no later cause puts an earlier one off.
void GangTable::add_cause(const Gang& gang, GangCause::Kind kind) {
  GangCause cause = present_();
  cause.kind = kind;
  cause.done_at = gang.visited + gang.size;
  change(gang, [&](Gang& edited) {
    if (edited.turn == 0 || edited.next >= edited.size) edited.next = 0;
    if (edited.turn == 0) edited.turn = next_turn(edited.owner);
    if (kind <= GangCause::Kind::kInTransfer) edited.stage = GangStage::kGranting;
    if (edited.causes.size() == kMostCauses) drop_a_cause(edited.causes);
    edited.causes.push_back(std::move(cause));
  });
}

void GangTable::end(const Gang& gang, GangEnding ending) {
  const bool ends_with_lease = ending <= GangEnding::kReleased;
  if (!gang.has_lease() || (gang.is_over() && !ends_with_lease)) return;
  if (version_ >= nopaxos::kVersion3 && gang.is_granted()) add_cause(gang, GangCause::Kind::kEnded);
  rows_.edit(gang).ending = ending;
  begin_work(gang, GangStage::kEnding);
}

void GangTable::refuse(const Gang& gang, ByteView blocker) {
  rows_.edit(gang).blocker = blocker;
  end(gang, GangEnding::kBusy);
}

void GangTable::note_visit(const Gang& gang) {
  if (version_ < nopaxos::kVersion3) return;
  Gang& counts = rows_.edit(gang);
  ++counts.visited;
  const bool follows = gang.is_granted() && !gang.causes.empty();
  if (follows && gang.next >= gang.size) counts.next = 0;
  if (follows && gang.withholds_tokens()) {  // So this member has yet to follow the latest holder.
    for (auto cause = counts.causes.rbegin(); !is_transfer(*cause); ++cause)
      cause->done_at = gang.visited + gang.size;
  }
  if (follows && gang.causes.front().done_at <= gang.visited) {
    if (gang.causes.back().done_at <= gang.visited) return end_work(gang, GangStage::kHeld);
    change(gang, [](Gang& edited) {
      std::erase_if(edited.causes, [&](auto& cause) { return cause.done_at <= edited.visited; });
      if (edited.causes.front().kind == GangCause::Kind::kRevoked) edited.stage = GangStage::kHeld;
    });
  }
  if (gang.visited % kVisitsPerTurn != 0) return;
  const std::uint64_t turn = next_turn(gang.owner);
  change(gang, [&](Gang& edited) { edited.turn = turn; });
}

void GangTable::end_work(const Gang& gang, GangStage stage) {
  change(gang, [&](Gang& done) {
    done.stage = stage;
    done.turn = done.promised = 0;
    done.causes.clear();
  });
}

bool GangTable::may_owe_changes(ByteView prefix, Revision through) const {
  std::size_t asked = 0;
  for (const auto& [oldest, gang] : owing_) {
    if (oldest.first > through) break;
    if (++asked > kMostGangsAsked || names_.may_have_under(*gang, prefix)) return true;
  }
  return false;
}

const Gang* GangTable::lapsed(LeaseTime now) const {
  const Gang* first = pending_.empty() ? nullptr : pending_.begin()->second;
  return first != nullptr && first->lapses_at <= now ? first : nullptr;
}

bool GangTable::restore(Position position, Gang gang) {
  using enum GangStage;
  const bool has_work = gang.stage == kJoining || gang.stage == kGranting ||
                        gang.stage == kEnding || !gang.causes.empty();
  const auto is_sound = [&](const GangCause& cause) {
    return cause.host.size() <= kMaxHost && cause.done_at <= gang.visited + gang.size;
  };
  if (find(gang.id) != nullptr || of_lease(gang.lease) != nullptr || has_work != (gang.turn != 0) ||
      (gang.turn | gang.visited) >> 62 != 0 || gang.size > kMaxGang || gang.promised > gang.size ||
      gang.blocker.size() > kMaxName ||
      gang.causes.size() > (gang.is_pending() || gang.stage == kEnded ? 0 : kMostCauses) ||
      !std::ranges::all_of(gang.causes, is_sound)) {
    return false;
  }
  const Gang* row = rows_.restore(position, std::move(gang));
  if (row != nullptr) index(*row);
  return row != nullptr;
}

}  // namespace tidelock::leases
