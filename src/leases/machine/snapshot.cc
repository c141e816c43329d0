#include "leases/machine/snapshot.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

using leases::save;

// More than a client with every result in flight, each as long as can be.
constexpr std::size_t kMaxRecord = 2 * kWideWindow * nopaxos::kMaxOutputBody;

constexpr std::size_t kChangesSkimmed = 4096;  // Before they are forgotten.
constexpr std::size_t kChangesPerTask = 160;   // About a piece.
constexpr std::size_t kPiecesPerPause = 32;
constexpr std::size_t kPiecesInStock = 128;  // The disk takes them in some 25 ms.
constexpr std::size_t kRowsAtOnce = 32;
constexpr std::size_t kPiece = 16 << 10;
constexpr std::size_t kMostDigested = 15 << 20;  // At once. Each time starts threads.
constexpr std::size_t kDigestedPerClaim = 32;    // About a third of its record.

std::uint32_t highest(std::uint32_t now, std::uint32_t past) {
  return std::min(std::max(now, past), kHighestCountLimit);
}

struct SavedLanes {
  struct Side {
    TableShape claims;
    Tally tally;
  };
  Token spread_after;
  std::uint64_t spare_tokens = 0;  // In two's complement.
  Revision homes_newest;           // See ChangeLog::newest().
  std::array<Side, kSideLanes> sides{};
};

SavedLanes lanes_of(State& state) {
  SavedLanes saved{state.tables.spread_after(),
                   static_cast<std::uint64_t>(state.lanes.spare_tokens()),
                   state.lanes.home().changes.newest()};
  for (LaneNumber side = 1; side < kLanes; ++side) {
    Lane& lane = state.lanes[side];
    saved.sides[side - 1] = {lane.claims.rows().shape(), lane.audit.state().tally};
  }
  return saved;
}

// So that a reader knows whose these claims and bounds are, and whose the next ones.
Bytes of_lane(LaneNumber number, ByteView records) {
  Bytes marked;
  marked.reserve(records.size() + 4);
  wire::put(marked, RecordKind::kLane);
  wire::put(marked, number);
  marked.append(records);
  wire::put(marked, RecordKind::kLane);
  wire::put(marked, kHomeLane);
  return marked;
}

void each_side_rows(State& state, const auto& use) {
  state.each_side_table([&](auto& side) {
    use(side.rows());
    return true;
  });
}

void save_waits_after_a_loss(Bytes& out, Registrar& registrar) {
  for (const auto& [space, end] : registrar.anchor_waits().ends()) {
    wire::put(out, RecordKind::kAnchorWait);
    wire::put(out, space);
    wire::put(out, end);
  }
  if (registrar.ended_ttl() == Millis{}) return;
  wire::put(out, RecordKind::kEndedTtl);
  wire::put(out, registrar.ended_ttl());
}

void save(Bytes& out, State& state) {
  nopaxos::put_snapshot_config(out, state.config);
  if (state.config.version >= nopaxos::kVersion2) wire::put(out, state.past_limits);
  wire::put(out, RecordKind::kHeader);
  wire::put(out, SnapshotHeader{.now = state.clock.now,
                                .highest_reading = state.clock.highest_reading,
                                .revision = state.registrar.revision(),
                                .last_client = state.clients.last_id(),
                                .last_principal = state.principals.last_id(),
                                .claims = state.claims.rows().shape(),
                                .clients = state.clients.rows().shape(),
                                .principals = state.principals.rows().shape(),
                                .forgotten = state.history.forgotten(),
                                .newest = state.history.newest(),
                                .grants_from = state.registrar.grants_from(),
                                .loss = state.registrar.loss()});
  if (state.clock.now.in_doubt()) {
    wire::put(out, RecordKind::kDoubt);
    wire::put(out, state.clock.doubt);
  }
  if (!state.principals.rival_times().empty()) {
    wire::put(out, RecordKind::kRivalTimes);
    wire::put(out, state.principals.rival_times());
  }
  if (state.tables.is_spread()) {
    wire::put(out, RecordKind::kLanes);
    wire::put(out, lanes_of(state));
  }
  if (state.receipts.rows().shape().end > 0) {
    wire::put(out, RecordKind::kReceiptShapes);
    wire::put(out, state.receipts.rows().shape());
    wire::put(out, state.receipts.forgotten().shape());
  }
  if (state.groups.rows().shape().end > 0) {
    wire::put(out, RecordKind::kGroupShape);
    wire::put(out, state.groups.rows().shape());
  }
  if (!state.history.marks().empty()) {
    wire::put(out, RecordKind::kHistoryMarks);
    wire::put(out, state.history.marks());
  }
  if (state.config.version >= nopaxos::kVersion2) {
    wire::put(out, RecordKind::kAuditContext);
    wire::put(out, state.audit.state());
  }
  state.each_side_table([&]<class Side>(Side& side) {
    if (side.rows().shape().end == 0) return true;
    wire::put(out, RecordKind::kSideShape);
    wire::put(out, Side::Row::kSideTable);
    wire::put(out, side.rows().shape());
    return true;
  });
  state.records.save_shapes(out);
  save_waits_after_a_loss(out, state.registrar);
}

void save(Bytes& out, const History& history, Revision revision) {
  const ByteView change = history.encoded(revision);
  // The last field of a RevokedEnd is true. That spares decoding nearly every release.
  const bool is_revoked = change.ends_with('\1') && is_revoked_end(change);
  const RecordKind kind = history.is_of_version_1(revision) ? RecordKind::kChange
                          : is_revoked                      ? RecordKind::kRevokedEnd
                          : circumstances_in(change)        ? RecordKind::kExplainedChange
                                                            : RecordKind::kChangeRecord;
  static_assert(static_cast<unsigned>(RecordKind::kLast) < 0x80, "its varint is one byte");
  out.push_back(static_cast<char>(kind));
  out.append(change);
}

// The sum of the hashes of the records that it is given.
class Fingerprint {
 public:
  explicit Fingerprint(ChooseRows choose) : choose_(choose) {}

  void include(auto&&... parts) {
    record_.clear();
    save(record_, parts...);
    sum_ += XXH3_64bits(record_.data(), record_.size());
  }
  void each_chosen(std::size_t size, auto visit) const {
    const auto [first, end] = choose_(size);
    for (std::size_t index = first; index < std::min(end, size); ++index) visit(index);
  }
  void include_rows(auto& table) {
    const auto [first, end] = choose_(table.shape().end);
    table.prefetch_for_saving(first, end);
    each_chosen(table.shape().end, [&](Position position) {
      if (const auto* row = table.at(position)) include(position, *row);
    });
  }
  [[nodiscard]] std::uint64_t sum() const { return sum_; }

 private:
  ChooseRows choose_;
  Bytes record_;
  std::uint64_t sum_ = 0;
};

}  // namespace

SnapshotWriter::SnapshotWriter(State& state)
    : state_(state), history_(state.history), history_saved_(history_.forgotten()) {
  save(saved_, state_);
  for (LaneNumber side = 1; side < state.tables.count(); ++side)
    sides_.emplace_back(side, state.tables[side]);
  if (!sides_.empty()) set_aside(std::exchange(saved_, {}));  // Nothing may pass the header.
  state_.clients.rows().begin_snapshot(saved_);
  state_.principals.rows().begin_snapshot(saved_);
  state_.receipts.rows().begin_snapshot(saved_);
  state_.receipts.forgotten().begin_snapshot(saved_);
  state_.groups.rows().begin_snapshot(saved_);
  each_side_rows(state_, [&](auto& rows) { rows.begin_snapshot(saved_); });
  state_.records.begin_snapshot(saved_);
}

SnapshotWriter::~SnapshotWriter() {
  state_.clients.rows().end_snapshot();
  state_.principals.rows().end_snapshot();
  state_.receipts.rows().end_snapshot();
  state_.receipts.forgotten().end_snapshot();
  state_.groups.rows().end_snapshot();
  each_side_rows(state_, [](auto& rows) { rows.end_snapshot(); });
  state_.records.end_snapshot();
}

void SnapshotWriter::set_aside() {
  if (saved_.size() < kPiece * 3 / 4) return;  // So most pieces just fit a block of the pool.
  set_aside(saved_);
  saved_.clear();
}

void SnapshotWriter::set_aside_side_lanes() {
  for (SideLane& lane : sides_) {
    if (lane.saved.size() >= kPiece * 3 / 4) set_aside(lane);
  }
}

void SnapshotWriter::set_aside(SideLane& lane) {
  set_aside(of_lane(lane.number, lane.saved));
  lane.saved.clear();
}

void SnapshotWriter::set_aside(ByteView records) {
  for (std::size_t at = 0; at < records.size(); at += kPiece) {
    waiting_.emplace_back(records.substr(at, kPiece));
  }
}

bool SnapshotWriter::write(Bytes& out, absl::FunctionRef<void()> pause) {
  if (waiting_.empty() && !scanned_.empty()) {
    give_scanned(out);
    return false;
  }
  turn_to(kHomeLane, out);
  if (!waiting_.empty()) {
    out.append(waiting_.front().view());
    waiting_.pop_front();
    return false;
  }
  const auto give_saved = [&] {
    out.append(saved_);
    saved_.clear();
  };
  // The header comes first. Later, the scans need room to go on.
  if (!std::exchange(has_begun_, true) || has_all_claims_) give_saved();
  if (!has_all_claims_ && !continue_claims(out)) return false;
  if (!sides_.empty()) {
    pause();
    if (scan_side_lane(sides_.front())) sides_.pop_front();
    return false;
  }
  const bool done =
      state_.clients.rows().continue_snapshot() && state_.principals.rows().continue_snapshot() &&
      continue_history(out) && home_.continue_bounds(kPiece) &&
      state_.receipts.rows().continue_snapshot() &&
      state_.receipts.forgotten().continue_snapshot() && state_.groups.rows().continue_snapshot() &&
      state_.each_side_table([](auto& side) { return side.rows().continue_snapshot(); }) &&
      state_.records.continue_snapshot();
  give_saved();
  return done;
}

bool SnapshotWriter::continue_claims(Bytes& out) {
  Bytes rows;
  has_all_claims_ = home_.continue_rows(rows);
  return give_encoded(std::move(rows), out) && has_all_claims_;
}

bool SnapshotWriter::give_encoded(Bytes rows, Bytes& out) {
  if (rows.size() > 2 * kPiece) {
    set_aside(rows);
    return false;
  }
  if (out.empty()) out.swap(rows);  // So this thread never reads them.
  out.append(rows);
  return true;
}

bool SnapshotWriter::scan_side_lane(SideLane& lane) {
  for (std::size_t pieces = 0; pieces < kPiecesPerPause; ++pieces) {
    if (!take_rows(lane)) continue;
    const bool is_done = lane.saver.continue_bounds(kPiece);
    set_aside(lane);
    if (is_done) return true;
  }
  return false;
}

void SnapshotWriter::stock_up() {
  if (sides_.empty()) return;
  SideLane& lane = sides_.front();
  while (waiting_.size() + scanned_.size() < kPiecesInStock && lane.saver.has_rows_ready())
    take_rows(lane);
}

bool SnapshotWriter::take_rows(SideLane& lane) {
  Bytes rows;
  const bool has_all_rows = lane.saver.continue_rows(rows);
  if (rows.size() > 2 * kPiece) {
    set_aside(of_lane(lane.number, rows));
  } else if (!rows.empty()) {
    scanned_.emplace_back(lane.number, std::move(rows));
  }
  return has_all_rows;
}

void SnapshotWriter::give_scanned(Bytes& out) {
  auto& [lane, rows] = scanned_.front();
  turn_to(lane, out);
  if (out.empty()) out.swap(rows);
  out.append(rows);
  scanned_.pop_front();
}

void SnapshotWriter::turn_to(LaneNumber lane, Bytes& out) {
  if (std::exchange(lane_, lane) == lane) return;
  wire::put(out, RecordKind::kLane);
  wire::put(out, lane);
}

// Another thread encodes all but the newest changes, whose memory later ones may still share.
bool SnapshotWriter::continue_history(Bytes& out) {
  const auto can_lend = [this] {
    return lead(history_.newest(), history_saved_) >= kChangesPerTask + History::kChangesPerChunk;
  };
  if (!history_encoder_ && can_lend())
    history_encoder_.emplace(lead(history_.newest(), history_saved_) >= kRowsPerBlock);
  if (history_encoder_) {
    history_encoder_->refill([&]() -> BackgroundEncoder::Encode {
      if (!can_lend()) return {};
      const Revision after = std::exchange(history_saved_, history_saved_ + kChangesPerTask);
      return [this, after](Bytes& records) {
        records.reserve(kPiece);
        for (std::size_t i = 1; i <= kChangesPerTask; ++i) save(records, history_, after + i);
      };
    });
    if (!history_encoder_->empty()) {
      out.append(std::exchange(saved_, {}));
      give_encoded(history_encoder_->take(), out);
      return false;
    }
  }
  while (history_saved_ < history_.newest() && saved_.size() < kPiece) {
    save(saved_, history_, ++history_saved_);
  }
  return history_saved_ == history_.newest();
}

std::size_t SnapshotReader::claims() const {
  std::size_t rows = 0;
  for (const ReadLane& lane : lanes_) rows += lane.shape.rows;
  return rows;
}

bool SnapshotReader::read(ByteView piece) {
  const bool is_large = !skims_ && claims() >= kRowsPerBlock;
  const std::size_t enough = is_large ? std::min(kMostDigested, kDigestedPerClaim * claims()) : 0;
  unread_.reserve(enough + piece.size());
  unread_.append(piece);
  if (unread_.size() >= enough) digest();
  return !malformed_;
}

// Reads the records that have come, while other threads load the claims among those before them.
void SnapshotReader::digest() {
  if (malformed_) return;
  std::size_t whole = 0;
  const auto read_on = [&] { whole = read_records(unread_); };
  if (skims_ || lanes_.empty()) {
    read_on();
  } else if (!load_claims(read_on)) {
    malformed_ = true;
  }
  noted_.swap(unread_);  // With a claim in it, the string is on the heap, so no byte moves.
  unread_.assign(noted_, whole);
}

// Most of the noted claims are of one lane.
bool SnapshotReader::load_claims(absl::FunctionRef<void()> meanwhile) {
  const auto noted = [](const ReadLane& lane) { return lane.loader->noted(); };
  ClaimLoader& largest = *std::ranges::max_element(lanes_, {}, noted)->loader;
  const auto load_other = [&](const ReadLane& lane) {
    return lane.loader.get() == &largest || lane.loader->load([] {});
  };
  return std::ranges::all_of(lanes_, load_other) && largest.load(meanwhile);
}

// A record that is cut short looks like a malformed one, until too much has come for that.
std::size_t SnapshotReader::read_records(ByteView bytes) {
  ByteView rest = bytes;
  while (!malformed_ && !rest.empty()) {
    wire::Cursor in(rest);
    const bool accepted = read_record(in);
    if (!in.ok()) {
      malformed_ = rest.size() > kMaxRecord;
      break;
    }
    malformed_ = !accepted;
    rest = in.rest();
  }
  if (!add_clients()) malformed_ = true;
  return bytes.size() - rest.size();
}

bool SnapshotReader::finish() {
  digest();
  const auto has_bounds = [](const ReadLane& lane) {
    return lane.bounds_read == runs_of(lane.shape);
  };
  if (malformed_ || !unread_.empty() || !header_ || state_.history.newest() != header_->newest ||
      !std::ranges::all_of(lanes_, has_bounds) || !state_.principals.rows().finish_restore() ||
      !state_.records.finish_restore(header_->revision)) {
    return false;
  }
  if (skims_) {
    const Skimmed& seen = state_.skimmed;
    std::ranges::sort(skimmed_tokens_);
    return std::ranges::adjacent_find(skimmed_tokens_) == skimmed_tokens_.end() &&
           seen.leases + seen.waiters == claims() && seen.clients == header_->clients.rows;
  }
  const auto finish_lane = [](const ReadLane& lane) { return lane.loader->finish(); };
  state_.lanes.each([&](Lane& lane) { lane.now = state_.clock.now; });
  return load_claims([] {}) && std::ranges::all_of(lanes_, finish_lane) &&
         state_.clients.finish_restore() && state_.receipts.rows().finish_restore() &&
         state_.receipts.forgotten().finish_restore() && state_.groups.finish_restore() &&
         state_.each_side_table([](auto& side) { return side.rows().finish_restore(); });
}

bool SnapshotReader::read_record(wire::Cursor& in) {
  if (!header_ && nopaxos::snapshot_version(in.rest()) != nopaxos::kVersion1)
    return read_config(in);
  RecordKind kind{};
  wire::get(in, kind);
  if (kind == RecordKind::kHeader) return !header_ && read_header(in);
  if (!header_) return false;
  if (kind == RecordKind::kLanes) return read_lanes(in);
  if (kind == RecordKind::kLane) {
    LaneNumber number = 0;
    wire::get(in, number);
    if (in.ok() && number < lanes_.size()) lane_ = number;
    return number < lanes_.size();
  }
  if (kind == RecordKind::kChange) return read_history<ChangeView>(in);
  if (kind == RecordKind::kChangeRecord) return read_history<ChangeRecord>(in);
  if (kind == RecordKind::kExplainedChange) return read_history<ExplainedChange>(in);
  if (kind == RecordKind::kRevokedEnd) return read_history<RevokedEnd>(in);
  if (kind == RecordKind::kHistoryMarks) return read_history<std::vector<History::TimeMark>>(in);
  if (kind == RecordKind::kEndedTtl) return read_ended_ttl(in);
  if (kind == RecordKind::kAnchorWait) return read_anchor_wait(in);
  if (kind == RecordKind::kDoubt) return read_doubt(in);
  if (kind == RecordKind::kRivalTimes) return read_rival_times(in);
  if (kind == RecordKind::kReceiptShapes) return read_receipt_shapes(in);
  if (kind == RecordKind::kGroupShape) return read_group_shape(in);
  if (kind == RecordKind::kAuditContext) return read_audit_context(in);
  if (kind == RecordKind::kSideShape) return read_side_shape(in);
  if (kind == RecordKind::kRecordStore) {  // A skim keeps these, for a successor.
    return state_.config.version >= nopaxos::kVersion4 && state_.records.restore(in);
  }
  Position position = 0;
  wire::get(in, position);
  if (kind == RecordKind::kSideRow) return read_side_row(position, in);
  if (kind == RecordKind::kGroup) return read_group(position, in);
  if (kind == RecordKind::kBound) return read_bound(position, in);
  if (kind == RecordKind::kReceipt) return read_receipt_row<PlainReceipt>(position, in);
  if (kind == RecordKind::kWaitsReceipt) return read_receipt_row<Receipt>(position, in);
  if (kind == RecordKind::kForgottenDates) return read_receipt_row<ForgottenDates>(position, in);
  if (kind == RecordKind::kAccount || kind == RecordKind::kCountedAccount) {
    return read_account(kind, position, in);
  }
  const bool is_claim = kind == RecordKind::kClaim || kind == RecordKind::kClaimFrom;
  return is_claim ? read_claim(kind, position, in) : read_client(kind, position, in);
}

bool SnapshotReader::read_config(wire::Cursor& in) {
  const nopaxos::ClusterConfig config = nopaxos::get_snapshot_config(in);
  wire::get(in, state_.past_limits);
  return in.ok() && state_.set_config(config);
}

bool SnapshotReader::read_header(wire::Cursor& in) {
  SnapshotHeader header;
  wire::get(in, header);
  if (!in.ok()) return false;
  header_ = header;
  state_.clock = {{header.now, header.now}, header.highest_reading};
  state_.registrar.restore_revision(header.revision);
  state_.registrar.restore_grants_from(header.grants_from);
  state_.registrar.restore_loss(header.loss);
  state_.history.start_after(header.forgotten);
  state_.clients.restore_last_id(header.last_client);
  state_.principals.begin_restore(header.last_principal);
  const std::uint32_t clients = highest(state_.limits.max_clients, state_.past_limits.max_clients);
  if (!begin_lane(kHomeLane, header.claims)) return false;
  return state_.clients.rows().begin_restore(header.clients,
                                             clients + kOperatorsReserve + kMaxGuests) &&
         state_.principals.rows().begin_restore(header.principals, kMaxPrincipals) &&
         std::max(header.now, header.grants_from) < LeaseTime(Duration(kImplausible)) &&
         header.newest < Revision{kImplausible} && header.revision < Token{kImplausible} &&
         header.last_client < ClientId{kImplausible};
}

bool SnapshotReader::begin_lane(LaneNumber number, TableShape shape) {
  ClaimTable& table = state_.tables[number];
  const std::size_t most =
      table.most_rows(highest(state_.limits.max_leases, state_.past_limits.max_leases));
  if (!table.rows().begin_restore(shape, most)) return false;
  lanes_.push_back(
      {shape,
       skims_ ? nullptr : std::make_unique<ClaimLoader>(table, number, hosts_, header_->revision)});
  return true;
}

bool SnapshotReader::read_lanes(wire::Cursor& in) {
  SavedLanes saved;
  wire::get(in, saved);
  const auto spare = static_cast<std::int64_t>(saved.spare_tokens);
  if (!in.ok() || state_.tables.is_spread() || state_.config.version < nopaxos::kVersion4 ||
      saved.spread_after > header_->revision || saved.homes_newest > header_->newest ||
      spare <= -kImplausible || spare >= kImplausible) {
    return false;
  }
  state_.lanes.spread(saved.spread_after, saved.homes_newest);
  state_.lanes.spare_tokens() = spare;
  for (LaneNumber side = 1; side < kLanes; ++side) {
    state_.lanes[side].audit.state().tally = saved.sides[side - 1].tally;
    if (!begin_lane(side, saved.sides[side - 1].claims)) return false;
  }
  return true;
}

template <class Part>
bool SnapshotReader::read_history(wire::Cursor& in) {
  Part part;
  wire::get(in, part);
  History& history = state_.history;
  if (!in.ok() || !history.restore(std::move(part))) return false;
  if (skims_ && history.newest().value % kChangesSkimmed == 0)
    history.start_after(history.newest());
  return true;
}

bool SnapshotReader::read_ended_ttl(wire::Cursor& in) {
  Millis ttl{};
  wire::get(in, ttl);
  if (in.ok()) state_.registrar.restore_ended_ttl(ttl);
  return in.ok();
}

bool SnapshotReader::read_anchor_wait(wire::Cursor& in) {
  ByteView space;
  LeaseTime end;
  wire::get(in, space);
  wire::get(in, end);
  if (!in.ok() || state_.config.version < nopaxos::kVersion5) return false;
  state_.registrar.anchor_waits().set(space, end);
  return space.size() <= kMaxSpaceName && end < LeaseTime(Duration(kImplausible));
}

bool SnapshotReader::read_doubt(wire::Cursor& in) {
  RecentDoubt doubt;
  wire::get(in, doubt);
  return in.ok() && state_.clock.restore_doubt(doubt);
}

bool SnapshotReader::read_rival_times(wire::Cursor& in) {
  std::vector<RivalTime> times;
  wire::get(in, times);
  return in.ok() && state_.principals.restore_rival_times(std::move(times));
}

bool SnapshotReader::read_receipt_shapes(wire::Cursor& in) {
  TableShape receipts;
  TableShape forgotten;
  wire::get(in, receipts);
  wire::get(in, forgotten);
  ReceiptTable& table = state_.receipts;
  const std::uint32_t most = std::max(state_.limits.max_results, state_.past_limits.max_results);
  return in.ok() && table.rows().shape().end == 0 && receipts.end > 0 &&
         table.rows().begin_restore(receipts, std::min(most, kHighestCountLimit)) &&
         table.forgotten().begin_restore(forgotten, kGeneration);
}

bool SnapshotReader::read_group_shape(wire::Cursor& in) {
  TableShape shape;
  wire::get(in, shape);
  Table<SeatGroup>& rows = state_.groups.rows();
  return in.ok() && rows.shape().end == 0 && shape.end > 0 &&
         rows.begin_restore(shape, GroupTable::most_rows(state_.limits, state_.past_limits));
}

bool SnapshotReader::read_group(Position position, wire::Cursor& in) {
  SeatGroup group;
  wire::get(in, group);
  return in.ok() && (skims_ || state_.groups.restore(position, std::move(group)));
}

template <class Row>
bool SnapshotReader::read_receipt_row(Position position, wire::Cursor& in) {
  Row row;
  wire::get(in, row);
  return in.ok() && (skims_ || state_.receipts.restore(position, std::move(row)));
}

bool SnapshotReader::read_bound(Position run, wire::Cursor& in) {
  LeaseTime bound;
  wire::get(in, bound);
  ReadLane& lane = lanes_[lane_];
  if (!in.ok() || run != lane.bounds_read || ++lane.bounds_read > runs_of(lane.shape)) return false;
  if (!skims_) state_.tables[lane_].expiries().note(run * ExpiryIndex::kRun, bound);
  return true;
}

bool SnapshotReader::read_audit_context(wire::Cursor& in) {
  wire::get(in, state_.audit.state());
  return in.ok() && state_.config.version >= nopaxos::kVersion2;
}

bool SnapshotReader::read_side_shape(wire::Cursor& in) {
  SideTable which{};
  TableShape shape;
  wire::get(in, which);
  wire::get(in, shape);
  return in.ok() && shape.end > 0 && state_.each_side_table([&]<class Side>(Side& side) {
    return which != Side::Row::kSideTable ||
           (side.rows().shape().end == 0 && side.rows().begin_restore(shape, Side::kMostRows));
  });
}

bool SnapshotReader::read_side_row(Position position, wire::Cursor& in) {
  SideTable which{};
  wire::get(in, which);
  const bool has_origins = which == SideTable::kGangsWithOrigins;
  if (has_origins && state_.config.version < nopaxos::kVersion3) return false;
  if (has_origins) which = SideTable::kGangs;
  return state_.each_side_table([&]<class Side>(Side& side) {
    if (which != Side::Row::kSideTable) return true;
    typename Side::Row row;
    if constexpr (std::same_as<Side, GangTable>) {
      wire::get(in, static_cast<GangBasics&>(row));
      if (has_origins) wire::get(in, static_cast<GangOrigins&>(row));
    } else {
      wire::get(in, row);
    }
    return in.ok() && (skims_ || side.restore(position, std::move(row)));
  });
}

bool SnapshotReader::read_claim(RecordKind kind, Position position, wire::Cursor& in) {
  if (!skims_) return lanes_[lane_].loader->note(kind, position, in);
  SavedClaim saved;
  if (!saved.read(kind, in, header_->revision)) return false;
  skimmed_tokens_.push_back(saved.state.token);
  Skimmed& seen = state_.skimmed;
  ++(saved.state.granted() ? seen.leases : seen.waiters);
  seen.longest_ttl = std::max(seen.longest_ttl, saved.state.longest_validity(state_.clock.now));
  if (saved.state.stage == Stage::kCordon) seen.cordons.emplace_back(saved.name, saved.state);
  return true;
}

bool SnapshotReader::read_client(RecordKind kind, Position position, wire::Cursor& in) {
  Client client{{}, kind == RecordKind::kGuest};
  if (kind == RecordKind::kClientFrom) {
    ByteView host;
    wire::get(in, host);
    wire::get(in, client.guest);
    if (!in.ok() || !is_address(host)) return false;
    client.host = hosts_.pack(host);
  }
  wire::get(in, static_cast<ClientState&>(client));
  if (!in.ok()) return false;
  if (!skims_) state_.clients.rows().prefetch_to_restore(position);
  clients_.push_back({position, std::move(client)});
  return clients_.size() < kRowsAtOnce || add_clients();
}

bool SnapshotReader::add_clients() {
  const bool added = std::ranges::all_of(clients_, [&](ReadClient& read) {
    if (!skims_) return state_.clients.restore(read.position, std::move(read.client));
    ++state_.skimmed.clients;
    return could_be_saved(read.client);
  });
  clients_.clear();
  return added;
}

bool SnapshotReader::read_account(RecordKind kind, Position position, wire::Cursor& in) {
  Account account;
  if (kind == RecordKind::kAccount) {
    wire::get(in, account);
  } else {
    CountedAccount counted;
    wire::get(in, counted);
    account = counted.upgraded();
  }
  return in.ok() && account.grace_until < LeaseTime(Duration(kImplausible)) &&
         state_.principals.restore(position, std::move(account));
}

std::uint64_t fingerprint_of(ClaimTable& lane, ChooseRows choose) {
  Fingerprint print(choose);
  print.include_rows(lane.rows());
  print.each_chosen(runs_of(lane.rows().shape()), [&](std::size_t run) {
    print.include(run, lane.expiries().run_bounds()[run].time);
  });
  return print.sum();
}

std::uint64_t fingerprint_of(State& state, ChooseRows choose) {
  Fingerprint print(choose);
  print.include(state);
  print.include_rows(state.clients.rows());
  print.include_rows(state.principals.rows());
  print.include_rows(state.receipts.rows());
  print.include_rows(state.receipts.forgotten());
  print.include_rows(state.groups.rows());
  each_side_rows(state, [&](auto& rows) { print.include_rows(rows); });
  const History& history = state.history;
  print.each_chosen(lead(history.newest(), history.forgotten()), [&](std::size_t age) {
    print.include(history, Revision{history.newest().value - age});
  });
  const std::uint64_t of_records = state.records.fingerprint([&](std::size_t size) {
    const auto [first, end] = choose(size);
    return std::pair(first, end);
  });
  return print.sum() + of_records + fingerprint_of(state.claims, choose);
}

std::uint64_t fingerprint_of(State& state) {
  const auto all = [](std::size_t size) { return RowRange{0, size}; };
  std::uint64_t sum = fingerprint_of(state, all);
  for (LaneNumber side = 1; side < state.tables.count(); ++side)
    sum += fingerprint_of(state.tables[side], all);
  return sum;
}

}  // namespace tidelock::leases
